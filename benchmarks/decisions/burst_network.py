"""Hosts on one machine: a network namespace for each, behind a router that delays every packet.

The caller must be the first process of new network, mount and PID namespaces.
"""

import fcntl
import os
import struct
import subprocess

from burst_host import REPLICA_COUNT

HOSTS = [f"10.22.{index}.2" for index in range(REPLICA_COUNT + 2)]
# From linux/if_tun.h. Segmentation offload lets one core delay several Gbit/s.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2


def run_script(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def create_network(round_trip_ms: int, congestion_control: str) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay", flags))
    fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    run_script("""
        mount -t tmpfs tmpfs /run
        echo 1 >/proc/sys/net/ipv4/ip_forward
        for name in all delay; do echo 0 >/proc/sys/net/ipv4/conf/$name/rp_filter; done
        ip link set delay up txqueuelen 20000
        ip route add default dev delay table 1
    """)
    subprocess.Popen(["qlease-bench-delay", str(round_trip_ms * 500)], stdin=device)
    for index, address in enumerate(HOSTS):
        name, router = f"host{index}", f"10.22.{index}.1"
        run_script(f"""
            ip netns add {name}
            ip link add {name} up type veth peer name eth0 netns {name}
            ip address add {router}/24 dev {name}
            ip rule add iif {name} to 10.22.0.0/16 table 1
            ip -n {name} link set lo up
            ip -n {name} link set eth0 up
            ip -n {name} address add {address}/24 dev eth0
            ip -n {name} route add default via {router} congctl {congestion_control}
        """)


def limit_replica_links(rate_mbit_s: int) -> None:
    """Limit all traffic to and from each replica, with a queue of 64 kB plus 25 ms."""
    queue = f"root tbf rate {rate_mbit_s}mbit burst 64k latency 25ms"
    for index in range(REPLICA_COUNT):
        run_script(f"tc qdisc add dev host{index} {queue}")
        run_script(f"tc -n host{index} qdisc add dev eth0 {queue}")


def start_on_host(index: int, command: list[str]) -> subprocess.Popen[bytes]:
    with open(f"results/host-{index}.log", "a") as log:
        prefix = ["nsenter", f"--net=/run/netns/host{index}"]
        return subprocess.Popen([*prefix, *command], stdout=log, stderr=log)
