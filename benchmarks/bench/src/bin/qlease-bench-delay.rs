//! Delays packets below TCP, so that the kernel observes the round trip. A proxy would hide it.
//!
//! Standard input must be a TUN device. Each packet is written back after DELAY_US microseconds.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;

/// Fits an offloaded TCP segment with its headers.
const PACKET_SIZE_MAX: usize = 128 << 10;

fn main() -> anyhow::Result<()> {
    let argument = std::env::args().nth(1).context("expected DELAY_US")?;
    let delay = Duration::from_micros(argument.parse()?);
    let mut reader = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut writer = reader.try_clone()?;
    let (sender, packets) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        for (due_time, packet) in packets {
            thread::sleep(due_time.saturating_duration_since(Instant::now()));
            writer
                .write_all(&packet)
                .expect("the device accepts its own packets");
        }
    });
    let mut buffer = vec![0; PACKET_SIZE_MAX];
    loop {
        let size = reader.read(&mut buffer)?;
        sender.send((Instant::now() + delay, buffer[..size].to_vec()))?;
    }
}
