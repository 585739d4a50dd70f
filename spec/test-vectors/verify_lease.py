"""A lease verifier that follows docs/protocol/leases.md and shares no code with qlease.

Running it checks every vector in each vectors.json. It needs Python 3.11 and
`pip install dilithium-py py-fn-dsa==0.2.0`.
"""

import hashlib
import json
import re
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import py_fn_dsa  # type: ignore[import-untyped]
import tomllib
from dilithium_py.ml_dsa import ML_DSA_44, ML_DSA_65  # type: ignore[import-untyped]

SUITES = {"ml-dsa-44": ML_DSA_44, "ml-dsa-65": ML_DSA_65}
FN_DSA_KEY_SIZE = 897
TIME_MAX = 2**64 - 1

Bundle = dict[str, Any]


class InvalidLeaseError(Exception):
    """Its argument is the `result` that vectors.json gives for the failed step."""


def require(condition: object, result: str = "malformed") -> None:
    if not condition:
        raise InvalidLeaseError(result)


def compute_hash(domain: str, data: bytes) -> bytes:
    return hashlib.sha256(domain.encode() + b"\0" + data).digest()


def decode_integer(data: bytes) -> int:
    return int.from_bytes(data, "little")


@dataclass
class Reader:
    data: bytes
    offset: int = 0

    def read_array(self, size: int) -> bytes:
        self.offset += size
        require(self.offset <= len(self.data))
        return self.get_bytes_since(self.offset - size)

    def read_integer(self, size: int, maximum: int = TIME_MAX) -> int:
        value = decode_integer(self.read_array(size))
        require(value <= maximum)
        return value

    def read_option(self, size: int) -> bytes | None:
        return self.read_array(size) if self.read_integer(1, maximum=1) else None

    def read_bitmap(self, size: int) -> list[int]:
        bitmap = self.read_array(size)
        require(not bitmap.endswith(b"\0"))
        return [member for member in range(8 * size) if bitmap[member // 8] >> member % 8 & 1]

    def get_bytes_since(self, start: int) -> bytes:
        return self.data[start : self.offset]


@dataclass
class Entry:
    replica: int
    expiry: bytes
    chain: bytes | None
    signature: bytes
    extension: bytes | None


def read_proven_root(reader: Reader) -> bytes | None:
    """Read the grant and the proof. Return their root, or None if the proof is too short."""
    start = reader.offset
    require(re.fullmatch(rb"[A-Za-z0-9_.:-]{1,64}", reader.read_array(reader.read_integer(1))))
    index = reader.read_integer(4)
    reader.read_array(32)  # key_hash
    reader.read_bitmap(reader.read_integer(1, maximum=128))  # zones
    reader.read_integer(8)  # version
    node = compute_hash("qlease/grant", reader.get_bytes_since(start))
    for _ in range(reader.read_integer(1, maximum=20)):
        sibling = reader.read_array(32)
        node = compute_hash("qlease/node", sibling + node if index % 2 else node + sibling)
        index //= 2
    return node if index == 0 else None


def skip_policy(reader: Reader) -> None:
    sizes = [
        size
        for size in (2, 2, 2, 32)
        if reader.read_integer(1, maximum=1) and reader.read_array(size)
    ]
    require(bool(sizes), "malformed")


def skip_removals(reader: Reader) -> None:
    """Also skips the policy that may precede the removals."""
    form = reader.read_integer(1, maximum=3)
    if form == 3:
        skip_policy(reader)
        form = reader.read_integer(1, maximum=2)
    if form == 0:
        return
    count = reader.read_integer(4)
    indexes = (
        reader.read_bitmap(count) if form == 2 else [reader.read_integer(4) for _ in range(count)]
    )
    require(indexes and indexes == sorted(set(indexes)) and indexes[-1] < 2**20)
    require((form == 1) == (4 * len(indexes) <= indexes[-1] // 8 + 1))


def read_entry(reader: Reader) -> Entry:
    return Entry(
        replica=reader.read_integer(1),
        expiry=reader.read_array(8),
        chain=reader.read_option(36),
        signature=reader.read_array(reader.read_integer(4)),
        extension=reader.read_option(34),
    )


def is_valid_signature(attestation_key: str, message: bytes, signature: bytes) -> bool:
    suite, digits = attestation_key.split(":")
    key = bytes.fromhex(digits)
    if suite.endswith("fn-dsa-512"):
        return bool(
            py_fn_dsa.verify(py_fn_dsa.VerifyKey(9, key[-FN_DSA_KEY_SIZE:]), signature, message)
        )
    return bool(SUITES[suite].verify(key, message, signature))


def verify_entry(entry: Entry, bundle: Bundle, cluster_and_epoch: bytes, header_hash: bytes) -> int:
    """Return the expiry of `entry` after steps 4 and 5."""
    fields = cluster_and_epoch + bytes([entry.replica]) + header_hash + entry.expiry
    message = b"qlease/attestation\0\1" + fields + (b"\1" + entry.chain if entry.chain else b"\0")
    key = bundle["replicas"][entry.replica]["attestation_key"]
    require(is_valid_signature(key, message, entry.signature), "invalid_signature")
    expiry = decode_integer(entry.expiry)
    if entry.chain is None:
        require(entry.extension is None, "invalid_chain")
        return expiry
    step_ms, length = decode_integer(entry.chain[:2]), decode_integer(entry.chain[2:4])
    require(length <= 4096, "invalid_chain")
    if entry.extension is None:
        return expiry
    index, value = decode_integer(entry.extension[:2]), entry.extension[2:]
    require(1 <= index <= length, "invalid_chain")
    chain_id = compute_hash("qlease/chain-id", fields + b"\0")[:8]
    for step in range(index, 0, -1):
        value = compute_hash("qlease/chain", chain_id + step.to_bytes(2, "little") + value)
    require(value == entry.chain[4:], "invalid_chain")
    return min(expiry + index * step_ms * 1000, TIME_MAX)


def verify_lease(lease: bytes, bundle: Bundle, wall_time_us: int, duration_us: int = 0) -> int:
    """Return the expiry of `lease` in microseconds, or raise InvalidLeaseError.

    The lease must be valid at `wall_time_us`, or become so within `duration_us`.
    """
    reader = Reader(lease)
    require(len(lease) <= 262_144 and reader.read_integer(1) == 1)
    cluster = reader.read_array(16)
    proven_root = read_proven_root(reader)
    epoch = reader.read_array(4)
    header_start = reader.offset
    reader.read_array(12)  # site and version
    grant_root = reader.read_array(32)
    skip_removals(reader)
    reader.read_array(32)  # previous_hash
    header_hash = compute_hash("qlease/header", reader.get_bytes_since(header_start))
    entries = [read_entry(reader) for _ in range(reader.read_integer(4))]
    require(reader.offset == len(lease))

    require(cluster.hex() == bundle["cluster"], "wrong_cluster")
    require(decode_integer(epoch) == bundle["epoch"], "wrong_epoch")
    require(proven_root == grant_root, "invalid_proof")
    replica_count, signers = len(bundle["replicas"]), {entry.replica for entry in entries}
    quorum_size = 2 * (replica_count // 3) + 1
    require(
        len(entries) == len(signers) >= quorum_size and max(signers) < replica_count,
        "invalid_signers",
    )
    expiries = sorted(
        verify_entry(entry, bundle, cluster + epoch, header_hash) for entry in entries
    )
    require(
        wall_time_us + 1000 * bundle["timing"]["drift_allowance_ms"] < expiries[-quorum_size],
        "expired",
    )
    timing = bundle["timing"]
    lifetime_max_ms = timing["lease_duration_ms"] + timing["drift_allowance_ms"] + 50
    expiry_max_us = wall_time_us + duration_us + 1000 * lifetime_max_ms
    require(expiries[-quorum_size] <= expiry_max_us, "issued_in_future")
    return expiries[-quorum_size]


def check_vectors(directory: Path) -> None:
    bundle = tomllib.loads((directory / "trust-bundle.toml").read_text())["bundle"]
    vectors = json.loads((directory / "vectors.json").read_text())
    for vector in vectors:
        actual: tuple[str, int | None]
        try:
            actual = (
                "valid",
                verify_lease(
                    (directory / vector["file"]).read_bytes(), bundle, vector["wall_time_us"]
                ),
            )
        except InvalidLeaseError as error:
            actual = str(error), None
        if actual != (vector["result"], vector["expiry_us"]):
            sys.exit(f"result is {actual} for {vector}")
    print(f"{len(vectors)} vectors match")


if __name__ == "__main__":
    check_vectors(Path(__file__).parent)
    check_vectors(Path(__file__).parent / "delegated")
