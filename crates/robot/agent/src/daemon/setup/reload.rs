//! Reloads a replaced configuration file or trust bundle. An invalid one changes nothing.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qlease_config::ConfigFile;
use qlease_core::TrustBundle;

use super::{SetupTask, run_blocking};
use crate::{AgentConfig, check_startup};

/// The inode, size and status change time of a file, or `None` if it is inaccessible.
type FileVersion = Option<(u64, u64, i64, i64)>;

pub(in crate::daemon) struct FileWatcher {
    config_file: Option<PathBuf>,
    /// Empty before the first check, which therefore notices a replacement during start-up.
    versions: Vec<FileVersion>,
}

impl FileWatcher {
    /// Without `config_file`, only the trust bundle is watched.
    pub(in crate::daemon) fn new(config_file: Option<PathBuf>) -> Self {
        Self {
            config_file,
            versions: Vec::new(),
        }
    }

    pub(super) async fn reload_changed_files(&mut self, task: &mut SetupTask<'_>) {
        let paths = [
            self.config_file.clone(),
            Some(task.config.trust_bundle_file.clone()),
        ];
        let versions = run_blocking(move || {
            Vec::from_iter(paths.iter().flatten().map(|path| read_version(path)))
        })
        .await;
        if std::mem::replace(&mut self.versions, versions) == self.versions {
            return;
        }
        let (path, current) = (self.config_file.clone(), task.config.clone());
        let result = run_blocking(move || load_files(path.as_deref(), current)).await;
        task.agent.lock().setup.reload_error = result.as_ref().err().cloned();
        let (config, bundle) = match result {
            Ok(files) => files,
            Err(error) => {
                return tracing::warn!(%error, "cannot reload, so the previous settings stay in use");
            }
        };
        task.site_state.set_cluster(bundle.cluster);
        if config.site != task.config.site {
            task.site_state.set_site(&config, &config.site);
        }
        if config != task.config {
            tracing::info!("reloaded the configuration");
        }
        task.config = config;
        task.apply_changes(Some(bundle)).await;
    }
}

fn read_version(path: &Path) -> FileVersion {
    let metadata = path.metadata().ok()?;
    Some((
        metadata.ino(),
        metadata.size(),
        metadata.ctime(),
        metadata.ctime_nsec(),
    ))
}

fn load_files(
    config_file: Option<&Path>,
    current: AgentConfig,
) -> Result<(AgentConfig, Arc<TrustBundle>), String> {
    let config = match config_file {
        Some(path) => AgentConfig::load(path).map_err(|error| error.to_string())?,
        None => current.clone(),
    };
    for (name, is_changed) in [
        ("robot_id", config.robot_id != current.robot_id),
        (
            "listen_address",
            config.listen_address != current.listen_address,
        ),
        ("socket_path", config.socket_path != current.socket_path),
        (
            "state_directory",
            config.state_directory != current.state_directory,
        ),
    ] {
        if is_changed {
            return Err(format!("a change of {name} needs a restart of the agent"));
        }
    }
    let report = check_startup(&config).map_err(|error| error.to_string())?;
    Ok((config, report.trust_bundle))
}
