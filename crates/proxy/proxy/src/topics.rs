//! The topics of vehicles: `PREFIX/MANUFACTURER/SERIAL_NUMBER/SUBTOPIC`.

use std::fmt::Display;

use qlease_vehicle::VdaVersion;

/// Each major version of VDA 5050 has one prefix at most, and so has MassRobotics.
pub const INTERFACE_COUNT_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// The version is that of a vehicle that has not reported its own.
    Vda5050(VdaVersion),
    MassRobotics,
}

/// The topics under one prefix.
#[derive(Clone, Debug)]
pub struct Interface {
    pub prefix: String,
    pub protocol: Protocol,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subtopic {
    State,
    Visualization,
    Connection,
    StatusReport,
}

impl Subtopic {
    fn get_name(self) -> &'static str {
        match self {
            Self::State => "state",
            Self::Visualization => "visualization",
            Self::Connection => "connection",
            Self::StatusReport => "statusReport",
        }
    }
}

/// The parts of a topic on which a vehicle publishes.
pub struct VehicleTopic<'a> {
    pub interface_index: usize,
    /// Not validated.
    pub vehicle: &'a str,
    pub subtopic: Subtopic,
}

impl Interface {
    pub fn format_topic(&self, vehicle: impl Display, subtopic: &str) -> String {
        format!("{}/{vehicle}/{subtopic}", self.prefix)
    }

    /// Iterates over the topics on which `vehicle` publishes, or only that of its state.
    pub fn iter_filters(
        &self,
        vehicle: impl Display,
        has_positions: bool,
    ) -> impl Iterator<Item = String> {
        let subtopics = self.list_subtopics().iter();
        subtopics
            .filter(move |&&subtopic| has_positions || subtopic == Subtopic::State)
            .map(move |subtopic| self.format_topic(&vehicle, subtopic.get_name()))
    }

    fn list_subtopics(&self) -> &'static [Subtopic] {
        match self.protocol {
            Protocol::Vda5050(_) => &[
                Subtopic::Connection,
                Subtopic::State,
                Subtopic::Visualization,
            ],
            Protocol::MassRobotics => &[Subtopic::StatusReport],
        }
    }
}

pub fn parse_topic<'a>(interfaces: &[Interface], topic: &'a str) -> Option<VehicleTopic<'a>> {
    let (head, name) = topic.rsplit_once('/')?;
    let (separator_index, _) = head.rmatch_indices('/').nth(1)?;
    let (prefix, vehicle) = (&head[..separator_index], &head[separator_index + 1..]);
    let interface_index = interfaces.iter().position(|other| other.prefix == prefix)?;
    let mut subtopics = interfaces[interface_index].list_subtopics().iter();
    Some(VehicleTopic {
        interface_index,
        vehicle,
        subtopic: *subtopics.find(|subtopic| subtopic.get_name() == name)?,
    })
}
