//! The agent's files: its private key, the newest epoch, the pair keys, and the site's grants, map and speed.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use qlease_config::bundle::select_newest_bundle;
use qlease_config::file::{FormatVersion, check_absent, create_directory, reserve_space};
use qlease_config::keys::check_private_access;
use qlease_config::{
    ConfigError, FileAccess, read_file, read_toml, write_file, write_toml, write_trust_bundle,
};
use qlease_core::epoch_preview::EpochPreview;
use qlease_core::radio::OBJECT_SIZE_MAX;
use qlease_core::site_map::{SITE_MAP_SIZE_MAX, SiteMap};
use qlease_core::site_policy::CONSERVATIVE_SPEED_RANGE_MM_S;
use qlease_core::zone_names::{ZONE_TABLE_SIZE_MAX, ZoneTable};
use qlease_core::{Digest, GrantTable, RobotId, TrustBundle, codec};
use qlease_robot::{GatewayPin, PairKeyRecord, RobotKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

const KEY_FILE_NAME: &str = "robot.key";
const EPOCH_FILE_NAME: &str = "newest-epoch.toml";
const EPOCH_PREVIEW_FILE_NAME: &str = "epoch-preview.bin";
const SITE_MAP_FILE_NAME: &str = "site-map.bin";
const PILOT_END_FILE_NAME: &str = "pilot-ended";
const POLICY_SPEED_FILE_NAME: &str = "policy-speed.bin";
const GRANT_TABLE_FILE_NAME: &str = "grant-table.bin";
const ZONE_TABLE_FILE_NAME: &str = "zone-names.bin";
const GATEWAY_PIN_FILE_NAME: &str = "gateway-pins.bin";
const PAIR_KEY_FILE_NAME: &str = "pair-keys.bin";

/// The largest map with its format version.
pub(crate) const ENCODED_SITE_MAP_SIZE_MAX: usize = 1 + SITE_MAP_SIZE_MAX;

/// The format version and an optional speed.
const POLICY_SPEED_FILE_SIZE_MAX: usize = 4;

/// Above the size of 32 pins with IPv6 addresses.
const GATEWAY_PIN_FILE_SIZE_MAX: usize = 4096;

/// Above the size of the largest cache whose robot IDs all have the maximum length.
const PAIR_KEY_FILE_SIZE_MAX: usize = 9 << 20;

/// Above the size of the largest table whose grants all have the maximum size.
const GRANT_TABLE_FILE_SIZE_MAX: usize = 8 << 20;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format_version: FormatVersion,
    #[serde(with = "hex")]
    robot_secret_seed: [u8; 32],
}

/// The hash of the robot's own key, then each peer's ID, key hash and pair secret.
type PairKeyFile = (Digest, Vec<(RobotId, Digest, [u8; 32])>);

/// The directory in which an agent keeps its state, locked against other agents.
#[derive(Debug)]
pub struct StateDirectory {
    path: PathBuf,
    key: RobotKey,
    _lock: File,
}

impl StateDirectory {
    /// Generates a key in the directory at `path`, which is created if necessary. An existing key is
    /// never overwritten.
    pub fn generate_key(path: &Path) -> Result<(), ConfigError> {
        create_directory(path, 0o700).map_err(|cause| ConfigError::new(path, cause))?;
        let key_path = path.join(KEY_FILE_NAME);
        check_absent(&key_path)?;
        let file = KeyFile {
            format_version: FormatVersion,
            robot_secret_seed: generate_seed(),
        };
        write_toml(&key_path, &file, FileAccess::Private)
    }

    /// Locks the directory at `path`, which must hold a key. A new key would not be enrolled, and
    /// would hide that `path` is wrong or not mounted.
    pub fn open(path: &Path) -> Result<Self, ConfigError> {
        let key = Self::read_key(path)?;
        let lock = File::open(path).map_err(|cause| ConfigError::new(path, cause))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                ConfigError::from_message(path, "another agent uses this state directory")
            }
            TryLockError::Error(cause) => ConfigError::new(path, cause),
        })?;
        Ok(Self {
            path: path.to_owned(),
            key,
            _lock: lock,
        })
    }

    /// Reads the key in the state directory at `path`, which a running agent may have locked.
    pub fn read_key(path: &Path) -> Result<RobotKey, ConfigError> {
        let key_path = path.join(KEY_FILE_NAME);
        let file: KeyFile = allow_absent(read_toml(&key_path))?.ok_or_else(|| {
            let message = "state_directory has no key; move the enrolled key here, or generate one \
                           with `qlease agent keygen` and enrol it";
            ConfigError::new(&key_path, io::Error::new(ErrorKind::NotFound, message))
        })?;
        check_private_access(&key_path)?;
        Ok(RobotKey::from_seed(&file.robot_secret_seed))
    }

    /// Returns the robot's key.
    pub fn get_key(&self) -> &RobotKey {
        &self.key
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.path
    }

    /// Lets [`Self::write_trust_bundle`] succeed after the file system has become full (R11).
    pub(crate) fn reserve_bundle_space(&self) -> Result<(), ConfigError> {
        reserve_space(&self.path.join(EPOCH_FILE_NAME))
    }

    /// Returns the stored bundle if its epoch is newer than that of `installed` (R11).
    pub(crate) fn select_trust_bundle(
        path: &Path,
        installed: TrustBundle,
    ) -> Result<TrustBundle, ConfigError> {
        select_newest_bundle(&path.join(EPOCH_FILE_NAME), installed)
    }

    /// Stores the bundle of a new epoch (R11).
    pub fn write_trust_bundle(&self, bundle: &TrustBundle) -> Result<(), ConfigError> {
        write_trust_bundle(&self.path.join(EPOCH_FILE_NAME), bundle)
    }

    /// Reads the last map, which a lease must still authenticate.
    pub(crate) fn read_site_map(&self) -> Result<Option<SiteMap>, ConfigError> {
        self.read_value(SITE_MAP_FILE_NAME, ENCODED_SITE_MAP_SIZE_MAX, codec::decode)
    }

    pub(crate) fn read_epoch_preview(&self) -> Result<Option<EpochPreview>, ConfigError> {
        self.read_value(EPOCH_PREVIEW_FILE_NAME, OBJECT_SIZE_MAX, codec::decode)
    }

    pub(crate) fn write_epoch_preview(&self, preview: &EpochPreview) -> Result<(), ConfigError> {
        let path = self.path.join(EPOCH_PREVIEW_FILE_NAME);
        write_file(&path, &codec::encode(preview), FileAccess::Private)
    }

    /// Reads the last zone table, whose signatures are still to be verified.
    pub(crate) fn read_zone_table(&self) -> Result<Option<ZoneTable>, ConfigError> {
        self.read_value(ZONE_TABLE_FILE_NAME, ZONE_TABLE_SIZE_MAX, codec::decode)
    }

    pub(crate) fn write_zone_table(&self, table: &ZoneTable) -> Result<(), ConfigError> {
        let path = self.path.join(ZONE_TABLE_FILE_NAME);
        write_file(&path, &codec::encode(table), FileAccess::Private)
    }

    pub(crate) fn write_site_map(&self, map: &SiteMap) -> Result<(), ConfigError> {
        let path = self.path.join(SITE_MAP_FILE_NAME);
        write_file(&path, &codec::encode(map), FileAccess::Private)
    }

    /// Reads the conservative speed of the last lease's policy, in millimetres a second.
    pub(crate) fn read_policy_speed(&self) -> Result<Option<u16>, ConfigError> {
        let speed_mm_s = self.read_value(
            POLICY_SPEED_FILE_NAME,
            POLICY_SPEED_FILE_SIZE_MAX,
            codec::decode,
        )?;
        let is_valid = |speed_mm_s: &u16| CONSERVATIVE_SPEED_RANGE_MM_S.contains(speed_mm_s);
        Ok(Option::flatten(speed_mm_s).filter(is_valid))
    }

    pub(crate) fn write_policy_speed(&self, speed_mm_s: Option<u16>) -> Result<(), ConfigError> {
        let path = self.path.join(POLICY_SPEED_FILE_NAME);
        write_file(&path, &codec::encode(&speed_mm_s), FileAccess::Private)
    }

    /// Returns whether a policy has ended observe-only mode, or that is unknown.
    pub(crate) fn is_pilot_ended(&self) -> bool {
        self.path
            .join(PILOT_END_FILE_NAME)
            .try_exists()
            .unwrap_or(true)
    }

    pub(crate) fn write_pilot_end(&self) -> Result<(), ConfigError> {
        let text =
            b"The site's policy has ended observe-only mode. Delete this file for another pilot.\n";
        write_file(
            &self.path.join(PILOT_END_FILE_NAME),
            text,
            FileAccess::Private,
        )
    }

    /// Reads the last grant table, whose root a lease must still authenticate. Without a file it is empty.
    pub(crate) fn read_grant_table(&self) -> Result<GrantTable, ConfigError> {
        let table = self.read_value(
            GRANT_TABLE_FILE_NAME,
            GRANT_TABLE_FILE_SIZE_MAX,
            codec::decode,
        )?;
        Ok(table.unwrap_or_default())
    }

    pub(crate) fn write_grant_table(&self, table: &GrantTable) -> Result<(), ConfigError> {
        let path = self.path.join(GRANT_TABLE_FILE_NAME);
        write_file(&path, &codec::encode(table), FileAccess::Private)
    }

    /// Reads the pins of the gateways. Those of a previous key of the robot are omitted.
    pub(crate) fn read_gateway_pins(&self) -> Result<Vec<GatewayPin>, ConfigError> {
        let file: Option<(Digest, _)> = self.read_value(
            GATEWAY_PIN_FILE_NAME,
            GATEWAY_PIN_FILE_SIZE_MAX,
            codec::decode,
        )?;
        let file = file.filter(|(own_key_hash, _)| *own_key_hash == self.key.get_key_hash());
        Ok(file.map(|(_, pins)| pins).unwrap_or_default())
    }

    pub(crate) fn write_gateway_pins(&self, pins: &[GatewayPin]) -> Result<(), ConfigError> {
        let path = self.path.join(GATEWAY_PIN_FILE_NAME);
        write_file(
            &path,
            &codec::encode(&(self.key.get_key_hash(), pins)),
            FileAccess::Private,
        )
    }

    /// Decodes the file `file_name` of at most `size_max` bytes, if it exists.
    fn read_value<T>(
        &self,
        file_name: &str,
        size_max: usize,
        decode: fn(&[u8], usize) -> Result<T, codec::DecodeError>,
    ) -> Result<Option<T>, ConfigError> {
        let path = self.path.join(file_name);
        let bytes = allow_absent(read_file(&path, size_max as u64))?;
        let value = bytes.map(|bytes| decode(&bytes, size_max));
        value
            .transpose()
            .map_err(|error| ConfigError::from_message(&path, error))
    }

    /// Reads the pair keys. Those that were made with a previous key of the robot are omitted.
    pub(crate) fn read_pair_keys(&self) -> Result<Vec<PairKeyRecord>, ConfigError> {
        let path = self.path.join(PAIR_KEY_FILE_NAME);
        let Some(bytes) =
            allow_absent(read_file(&path, PAIR_KEY_FILE_SIZE_MAX as u64))?.map(Zeroizing::new)
        else {
            return Ok(Vec::new());
        };
        check_private_access(&path)?;
        let (own_key_hash, entries): PairKeyFile = codec::decode(&bytes, PAIR_KEY_FILE_SIZE_MAX)
            .map_err(|error| ConfigError::from_message(&path, error))?;
        if own_key_hash != self.key.get_key_hash() {
            return Ok(Vec::new());
        }
        Ok(entries
            .into_iter()
            .map(|(robot_id, key_hash, secret)| PairKeyRecord {
                owner_key_hash: own_key_hash,
                robot_id,
                key_hash,
                secret,
            })
            .collect())
    }

    pub(crate) fn write_pair_keys(&self, records: &[PairKeyRecord]) -> Result<(), ConfigError> {
        let entries = records
            .iter()
            .map(|record| (record.robot_id.clone(), record.key_hash, record.secret));
        let file: PairKeyFile = (self.key.get_key_hash(), entries.collect());
        write_file(
            &self.path.join(PAIR_KEY_FILE_NAME),
            &Zeroizing::new(codec::encode(&file)),
            FileAccess::Private,
        )
    }
}

pub(crate) fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system supplies random bytes");
    seed
}

pub(crate) fn generate_integer() -> u32 {
    getrandom::u32().expect("the operating system supplies random bytes")
}

pub(crate) fn allow_absent<T>(result: Result<T, ConfigError>) -> Result<Option<T>, ConfigError> {
    match result {
        Err(error) if error.cause.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use qlease_fixtures::TestCluster;

    use super::*;

    fn create_directory() -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        StateDirectory::generate_key(directory.path()).unwrap();
        directory
    }

    #[test]
    fn pair_key_file_of_format_version_1_loads() {
        let directory = create_directory();
        let state = StateDirectory::open(directory.path()).unwrap();
        let owner_key_hash = state.key.get_key_hash();
        let fields: [&[u8]; _] = [
            &[1],
            &owner_key_hash.0,
            &[1, 0, 0, 0],
            b"\x04peer",
            &[1; 32],
            &[2; 32],
        ];
        write_file(
            &directory.path().join("pair-keys.bin"),
            &fields.concat(),
            FileAccess::Private,
        )
        .unwrap();
        let expected = PairKeyRecord {
            owner_key_hash,
            robot_id: "peer".parse().unwrap(),
            key_hash: Digest([1; 32]),
            secret: [2; 32],
        };
        assert_eq!(state.read_pair_keys().unwrap(), [expected]);
    }

    #[test]
    fn second_agent_is_refused() {
        let directory = create_directory();
        let _state = StateDirectory::open(directory.path()).unwrap();
        let error = StateDirectory::open(directory.path()).unwrap_err();
        assert!(error.to_string().contains("another agent"), "{error}");
    }

    #[test]
    fn pair_keys_persist_until_the_robot_key_changes() {
        let directory = create_directory();
        let open_state = || StateDirectory::open(directory.path()).unwrap();
        let owner_key_hash = open_state().key.get_key_hash();
        let records = Vec::from_iter((0..u16::MAX).map(|index| PairKeyRecord {
            owner_key_hash,
            robot_id: format!("{index:064}").parse().unwrap(),
            key_hash: Digest([1; 32]),
            secret: [2; 32],
        }));
        open_state().write_pair_keys(&records).unwrap();
        assert_eq!(open_state().read_pair_keys().unwrap(), records);
        fs::remove_file(directory.path().join(KEY_FILE_NAME)).unwrap();
        StateDirectory::generate_key(directory.path()).unwrap();
        assert_eq!(open_state().read_pair_keys().unwrap(), []);
    }

    #[test]
    fn r11_agent_never_returns_to_an_older_epoch() {
        let directory = create_directory();
        let state = StateDirectory::open(directory.path()).unwrap();
        let mut cluster = TestCluster::new(1);
        let (first, second, third) = (
            cluster.bundle.clone(),
            cluster.advance_epoch().next_bundle,
            cluster.advance_epoch().next_bundle,
        );
        state.write_trust_bundle(&second).unwrap();
        assert_eq!(
            StateDirectory::select_trust_bundle(directory.path(), first.clone()).unwrap(),
            second
        );
        assert_eq!(
            StateDirectory::select_trust_bundle(directory.path(), third.clone()).unwrap(),
            third
        );
        fs::write(directory.path().join(EPOCH_FILE_NAME), "").unwrap();
        assert!(StateDirectory::select_trust_bundle(directory.path(), first).is_err());
    }
}
