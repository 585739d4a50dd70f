"""Usage: ros2_source.py TOPIC VALUE [VALUE]

Publishes the first value at each SIGUSR1, and the second at each SIGUSR2. A number is a speed limit
and is not latched, like those of Nav2's speed filter. Other text is latched. The value `stamped`
publishes a zero TwistStamped at 10 Hz instead, and reports each that the adapter forwards.
"""

import signal
import sys
import time

SIGNALS: list[int] = [signal.SIGUSR1, signal.SIGUSR2]
# The threads of DDS inherit the mask.
signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)


def main() -> None:
    from cyclonedds.domain import DomainParticipant
    from cyclonedds.idl import IdlStruct
    from cyclonedds.pub import DataWriter
    from cyclonedds.sub import DataReader
    from qlease_ros2 import messages
    from qlease_ros2.discovery import create_domain

    topic, *values = sys.argv[1:]
    _domain, participant = create_domain(0, {"ROS_LOCALHOST_ONLY": "1"}), DomainParticipant(0)
    header, qos = messages.create_header("map"), messages.QOS
    samples: list[IdlStruct]
    if values == ["stamped"]:
        samples = [messages.TwistStamped(header, messages.Twist())]
    elif values[0][0].isdigit():
        samples = [messages.SpeedLimit(header, False, float(value)) for value in values]
    else:
        samples, qos = [messages.String(value) for value in values], messages.LATCHED_QOS
    dds_topic = messages.create_topic(participant, topic, type(samples[0]))
    writer = DataWriter(participant, dds_topic, qos)
    print("ready", flush=True)
    if values == ["stamped"]:
        drive_topic = messages.create_topic(participant, f"{topic}_limited", type(samples[0]))
        reader = DataReader(participant, drive_topic, qos)
        while True:
            writer.write(samples[0])
            if reader.take():
                print("forwarded", flush=True)
            time.sleep(0.1)
    while True:
        writer.write(samples[SIGNALS.index(signal.sigwait(SIGNALS))])


if __name__ == "__main__":
    main()
