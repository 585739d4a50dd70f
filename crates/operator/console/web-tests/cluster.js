// Runs `qlease dev` for the tests.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, statfsSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

const PROGRAM = process.env.QLEASE_PROGRAM ?? "../../../target/release/qlease";

/** Starts the program, and resolves when it has printed a console's URL and a line with `lastText`. */
async function startProcess(args, lastText, commandPrefix = []) {
  const [command, ...commandArgs] = [...commandPrefix, PROGRAM, ...args];
  const child = spawn(command, commandArgs, { stdio: ["ignore", "pipe", "inherit"] });
  let output = "";
  for await (const line of createInterface(child.stdout)) {
    output += `${line}\n`;
    if (line.includes(lastText)) break;
  }
  child.stdout.resume();
  const [url, origin, token] = output.match(/(http:\/\/[\d.:]+|unix:\S+)(?:\/#token=(\w+))?/);
  return { child, url, origin, token };
}

export async function stopProcess(child, signal = "SIGKILL") {
  if (child.kill(signal)) await once(child, "exit");
}

function listChildProcesses(parent) {
  const pids = execFileSync("pgrep", ["-P", parent.pid], { encoding: "utf8" }).trim().split("\n");
  return pids.map((pid) => ({
    pid: Number(pid),
    args: readFileSync(`/proc/${pid}/cmdline`, "utf8").split("\0").slice(1, -1),
  }));
}

/** Starts a cluster in its own mount namespace, on a file system of 1 GiB. */
export async function startClusterOnSmallDisk() {
  const directory = mkdtempSync(join(tmpdir(), "qlease-console-"));
  const script = 'mount -t tmpfs -o size=1g,mode=700 tmpfs "$0" && exec "$@"';
  const options = process.getuid() === 0 ? [] : ["--map-root-user"];
  const prefix = ["unshare", ...options, "--mount", "bash", "-c", script, directory];
  const { child, url } = await startProcess(
    ["dev", "--data-dir", directory, "--robots", 3],
    "kill -CONT",
    prefix,
  );
  const mountPoint = `/proc/${child.pid}/root${directory}`;
  return {
    url,
    fillDisk(usedPercent) {
      const { blocks, bfree, bsize } = statfsSync(mountPoint);
      const size = Math.round((blocks * usedPercent) / 100 - (blocks - bfree)) * bsize;
      execFileSync("fallocate", ["--length", size, `${mountPoint}/filler-${usedPercent}`]);
    },
    async stopProcesses() {
      await stopProcess(child, "SIGTERM");
      rmSync(directory, { recursive: true });
    },
  };
}

/** Without the option `--neighbours`, the robots move on a map. */
export async function startCluster(robotCount, options) {
  const directory = mkdtempSync(join(tmpdir(), "qlease-console-"));
  const dev = await startProcess(
    ["dev", "--data-dir", directory, "--robots", robotCount, ...options],
    "kill -CONT",
  );
  const nodes = listChildProcesses(dev.child);
  const replicas = nodes.filter(({ args }) => args[0] === "replica");
  const configFile = join(directory, "operator.toml");
  const env = { ...process.env, QLEASE_CONFIG: configFile };
  const runProgram = (...args) => execFileSync(PROGRAM, args, { env, stdio: "pipe" });
  const children = [];
  const signalNodes = (targets, signal) => targets.forEach(({ pid }) => process.kill(pid, signal));
  return {
    ...dev,
    directory,
    configFile,
    replicas,
    listGateways: (siteIndex) =>
      nodes.filter(({ args }) => args[0] === "gateway" && args.join().includes(`gateway-${siteIndex}-`)),
    listCellNodes: (cell) => nodes.filter(({ args }) => args.join().includes(`/cells/${cell}/`)),
    runProgram,
    runCommand: (...args) => JSON.parse(runProgram(...args, "--output", "json")),
    signalNodes,
    signalThreeReplicas: (signal) => signalNodes(replicas.slice(0, 3), signal),
    startNodes(targets) {
      for (const node of targets) {
        children.push(spawn(PROGRAM, node.args, { stdio: "ignore" }));
        node.pid = children.at(-1).pid;
      }
    },
    /** Returns the new operator's configuration file. */
    addOperator(name, role, site, ...options) {
      runProgram("keygen", "operator", "--out-dir", join(directory, name));
      const publicKeyFile = join(directory, name, "operator.pub");
      runProgram(
        "operator",
        "add",
        name,
        "--role",
        role,
        "--site",
        site,
        "--public-key",
        publicKeyFile,
        "--yes",
        ...options,
      );
      const path = join(directory, `${name}.toml`);
      writeFileSync(path, readFileSync(configFile, "utf8").replace("operator.key", `${name}/operator.key`));
      return path;
    },
    async startConsole(config = configFile, ...args) {
      const server = await startProcess(["console", "--config", config, "--port", "0", ...args], "Console");
      children.push(server.child);
      return server;
    },
    /** Starts a console in its own mount namespace, in which `hostsFile` replaces /etc/hosts. */
    async startConsoleWithHosts(config, hostsFile) {
      const script = 'mount --bind "$0" /etc/hosts && RESOLV_MULTI=on exec "$@"';
      const options = process.getuid() === 0 ? [] : ["--map-root-user"];
      const prefix = ["unshare", ...options, "--mount", "bash", "-c", script, hostsFile];
      const server = await startProcess(["console", "--config", config, "--port", "0"], "Console", prefix);
      children.push(server.child);
      return server;
    },
    async stopProcesses() {
      await Promise.all(children.map((child) => stopProcess(child)));
      await stopProcess(dev.child, "SIGTERM");
      rmSync(directory, { recursive: true });
    },
  };
}
