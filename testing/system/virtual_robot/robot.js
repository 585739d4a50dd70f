// Runs the virtual robot of vda-5050-lib until it is killed.
// Usage: node robot.js BROKER_URL VDA_VERSION INTERFACE_NAME MANUFACTURER SERIAL_NUMBER
import process from "node:process";
import { AgvController, VirtualAgvAdapter } from "vda-5050-lib";

const [brokerUrl, version, interfaceName, manufacturer, serialNumber] = process.argv.slice(2);
const vdaVersion = /** @type {import("vda-5050-lib").VdaVersion} */ (version);

const { MQTT_USERNAME: username, MQTT_PASSWORD: password } = process.env;

await new AgvController(
  { manufacturer, serialNumber },
  { interfaceName, vdaVersion, transport: { brokerUrl, username, password, reconnectPeriod: 200 } },
  { agvAdapterType: VirtualAgvAdapter, publishStateInterval: 300, publishVisualizationInterval: 200 },
  {},
).start();
