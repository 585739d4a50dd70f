//! How a vehicle's topics map to a robot.

use std::fmt;

use qlease_core::{Digest, RobotId};

/// The labels that name a robot's manufacturer and serial number.
pub const LABEL_KEYS: [&str; 2] = ["vda5050.manufacturer", "vda5050.serial_number"];

/// The longest manufacturer or serial number in bytes.
const LEVEL_SIZE_MAX: usize = 1024;
/// The hexadecimal digits of the hash that ends the ID of a name that is no valid ID itself.
const HASH_DIGIT_COUNT: usize = 24;

/// The two topic levels `MANUFACTURER/SERIAL_NUMBER`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VehicleName(String);

/// Returns whether `text` can be one level of an MQTT topic. A broker closes the connection at a
/// control character or a Unicode noncharacter, which would affect every vehicle.
pub fn is_topic_level(text: &str) -> bool {
    let is_invalid = |character: char| {
        let is_noncharacter = ('\u{fdd0}'..='\u{fdef}').contains(&character)
            || u32::from(character) & 0xfffe == 0xfffe;
        character.is_control() || is_noncharacter || "/+#$".contains(character)
    };
    (1..=LEVEL_SIZE_MAX).contains(&text.len()) && !text.contains(is_invalid)
}

impl VehicleName {
    /// Returns `None` unless each argument is one topic level.
    pub fn new(manufacturer: &str, serial_number: &str) -> Option<Self> {
        (is_topic_level(manufacturer) && is_topic_level(serial_number))
            .then(|| Self(format!("{manufacturer}/{serial_number}")))
    }

    /// Parses `MANUFACTURER/SERIAL_NUMBER`.
    pub fn parse(text: &str) -> Option<Self> {
        let (manufacturer, serial_number) = text.split_once('/')?;
        Self::new(manufacturer, serial_number)
    }

    /// Returns the manufacturer and the serial number.
    pub fn split_levels(&self) -> (&str, &str) {
        self.0.split_once('/').expect("a name has two levels")
    }

    /// Returns the ID under which the vehicle joins: `MANUFACTURER.SERIAL_NUMBER`. If that is ambiguous
    /// or no valid ID, its valid characters are followed by a colon and a hash. No two names share an ID,
    /// so a vehicle cannot obtain another's by the choice of its own topics.
    pub fn derive_robot_id(&self) -> RobotId {
        let (manufacturer, serial_number) = self.split_levels();
        if !manufacturer.contains('.')
            && let Ok(robot_id) = RobotId::new(&format!("{manufacturer}.{serial_number}"))
        {
            return robot_id;
        }
        // Without a dot, it differs from every ID of the first form.
        let characters = self.0.chars().map(|character| match character {
            'a'..='z' | 'A'..='Z' | '0'..='9' | '_' => character,
            _ => '-',
        });
        let prefix = String::from_iter(characters.take(RobotId::LENGTH_MAX - HASH_DIGIT_COUNT - 1));
        let hash = Digest::compute("qlease/vehicle-name", &self.0).to_string();
        RobotId::new(&format!("{prefix}:{}", &hash[..HASH_DIGIT_COUNT]))
            .expect("the length and the characters are valid")
    }

    /// Returns the vehicle that joins under `robot_id`, unless that ID ends in a hash of the name.
    pub fn from_robot_id(robot_id: &RobotId) -> Option<Self> {
        let (manufacturer, serial_number) = robot_id.as_str().split_once('.')?;
        Self::new(manufacturer, serial_number)
    }
}

impl std::borrow::Borrow<str> for VehicleName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for VehicleName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn label_that_is_not_one_topic_level_is_rejected() {
        for serial_number in ["", "a/b", "+", "#", "$SYS", "a\u{ffff}", "a\u{fdd0}", "a\n"] {
            assert_eq!(VehicleName::new("acme", serial_number), None);
        }
    }

    #[test]
    fn different_names_get_different_robot_ids() {
        let long = "x".repeat(70);
        let names = [
            "acme/0017".to_owned(),
            "a.b/c".into(),
            "a/b.c".into(),
            "a b/c".into(),
            "a-b/c".into(),
            "Müller/1".into(),
            format!("acme/{long}1"),
            format!("acme/{long}2"),
        ];
        let derive_id = |name: &String| VehicleName::parse(name).unwrap().derive_robot_id();
        assert_eq!(derive_id(&names[0]).as_str(), "acme.0017");
        assert_eq!(
            BTreeSet::from_iter(names.iter().map(derive_id)).len(),
            names.len()
        );
    }
}
