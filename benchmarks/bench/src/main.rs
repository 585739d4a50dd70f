//! Benchmarks of the servers, described in `docs/performance/`. All load is on loopback.

#![allow(unreachable_pub, reason = "a binary exports nothing")]

mod bare_server;
mod capacity;
mod cores;
mod deployment;
mod etcd;
mod feeds;
mod generator;
mod measurement;
mod sample;
mod session;
mod storage;
mod suites;
mod throughput;
mod traffic;

use clap::Parser;

/// The allocator of `qlease`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Compare the renewal rate of a saturated gateway with that of a bare UDP server
    Throughput(throughput::Arguments),
    /// Find how many robots seven replicas and their gateways serve on a fixed set of cores
    Capacity(capacity::Arguments),
    /// Find how many robots' leases a seven-member etcd keeps alive on the same cores
    Etcd(etcd::Arguments),
    /// Measure the age of leases when replicas feed thousands of light gateways
    Feeds(feeds::Arguments),
    /// Compare the sizes and CPU costs of the signature suites
    Suites,
    /// Measure the disk use and restart time of a replica at one and ten times a history
    Storage(storage::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Throughput(arguments) => throughput::run_benchmark(&arguments),
        Command::Capacity(arguments) => capacity::run_benchmark(&arguments),
        Command::Etcd(arguments) => etcd::run_benchmark(&arguments),
        Command::Feeds(arguments) => feeds::run_benchmark(&arguments),
        Command::Storage(arguments) => storage::run_benchmark(&arguments),
        Command::Suites => suites::run_benchmark(),
    }
}
