"""Starts, observes and disturbs the programs under test."""

from .agent import Agent, measure_limits, wait_for_full_speed
from .assertions import assert_holds, expect_known_bug, poll_until, wait_until
from .cells import Cell, Cells
from .clock import OffsetClock
from .cluster import QLEASE, REPLICA_COUNT, REPOSITORY, Cluster, Gateway, Replica, Server
from .config import update_config
from .console import Console
from .http import send_http_request
from .network import UPLINK_IP, drop_packets, limit_uplink, remove_packet_filters
from .operator import Operator
from .process import Process, run_command
from .proxies import TcpProxy, UdpProxy
from .sandbox import Sandbox

__all__ = [
    "QLEASE",
    "REPLICA_COUNT",
    "REPOSITORY",
    "UPLINK_IP",
    "Agent",
    "Cell",
    "Cells",
    "Cluster",
    "Console",
    "Gateway",
    "OffsetClock",
    "Operator",
    "Process",
    "Replica",
    "Sandbox",
    "Server",
    "TcpProxy",
    "UdpProxy",
    "assert_holds",
    "drop_packets",
    "expect_known_bug",
    "limit_uplink",
    "measure_limits",
    "poll_until",
    "remove_packet_filters",
    "run_command",
    "send_http_request",
    "update_config",
    "wait_for_full_speed",
    "wait_until",
]
