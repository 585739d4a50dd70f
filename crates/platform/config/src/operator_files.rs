//! The files that a client keeps beside an operator's key.
//!
//! Whoever may read the key must be able to use them, whichever user or umask wrote them. So they get
//! the key's owner and group, and the group has access if it has access to the key.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use qlease_core::TrustBundle;

use crate::bundle::write_bundle_unless_older;
use crate::file::{create_directory, get_parent_directory, replace_file, set_access};
use crate::{ConfigError, FileAccess};

const GROUP_READ_MODE: u32 = 0o040;

/// Writes files for the users of one key. The default value writes them for the current user.
#[derive(Clone, Debug, Default)]
pub struct OperatorFiles {
    key_file: Option<PathBuf>,
}

impl OperatorFiles {
    /// Creates a writer for the users of the key in `key_file`.
    pub fn new(key_file: &Path) -> Self {
        Self {
            key_file: Some(key_file.into()),
        }
    }

    /// Does [`crate::write_file`] for a file that only the key's users may read.
    pub fn write_file(&self, path: &Path, bytes: &[u8]) -> Result<(), ConfigError> {
        let key = self.read_key_metadata();
        let (file_mode, directory_mode) = match &key {
            Some(key) if key.mode() & GROUP_READ_MODE != 0 => (0o660, 0o770),
            _ => (0o600, 0o700),
        };
        create_owned_directory(get_parent_directory(path), key.as_ref(), directory_mode)
            .and_then(|()| replace_file(path, bytes, key.as_ref(), file_mode))
            .map_err(|cause| ConfigError::new(path, cause))
    }

    /// Does [`crate::write_newest_bundle`].
    pub fn write_newest_bundle(
        &self,
        path: &Path,
        bundle: &TrustBundle,
    ) -> Result<(), ConfigError> {
        let key = self.read_key_metadata();
        let write_bytes = |bytes: &[u8]| {
            replace_file(path, bytes, key.as_ref(), FileAccess::Public as u32)
                .map_err(|cause| ConfigError::new(path, cause))
        };
        write_bundle_unless_older(path, bundle, write_bytes).map(drop)
    }

    fn read_key_metadata(&self) -> Option<Metadata> {
        self.key_file.as_ref()?.metadata().ok()
    }
}

fn create_owned_directory(path: &Path, key: Option<&Metadata>, mode: u32) -> io::Result<()> {
    if path.exists() {
        return Ok(());
    }
    create_directory(path, mode)?;
    // The parent may belong to another user, who must not redirect root's change of the owner.
    let directory = File::options()
        .read(true)
        .custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW)
        .open(path)?;
    set_access(&directory, key, mode);
    Ok(())
}
