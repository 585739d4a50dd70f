//! Reloads a replaced configuration file or trust bundle. An invalid one changes nothing.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use qlease_config::ConfigFile;

use super::{CHECK_INTERVAL, SetupTask, SharedAgent, run_blocking};
use crate::{AgentConfig, StartupReport, check_startup};

/// The inode, size and status change time of a file, or `None` if it is inaccessible.
type FileVersion = Option<(u64, u64, i64, i64)>;

/// A valid configuration, and the cell and the trust bundle that it leads to.
type Files = (AgentConfig, StartupReport);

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

    /// Returns the files once they have changed and are valid. A failed load is repeated at each
    /// check, because its cause can be in another file, such as a new trust bundle.
    pub(super) async fn wait_for_files(
        &mut self,
        agent: &SharedAgent,
        current: AgentConfig,
    ) -> Files {
        let mut last_error = None;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let paths = [
                self.config_file.clone(),
                Some(current.trust_bundle_file.clone()),
            ];
            let versions = run_blocking(move || {
                Vec::from_iter(paths.iter().flatten().map(|path| read_version(path)))
            })
            .await;
            let is_changed = std::mem::replace(&mut self.versions, versions) != self.versions;
            if !is_changed && last_error.is_none() {
                continue;
            }
            let (path, current) = (self.config_file.clone(), current.clone());
            let result = run_blocking(move || load_files(path.as_deref(), current)).await;
            agent.lock().setup.reload_error = result.as_ref().err().cloned();
            match result {
                Ok(files) => return files,
                Err(error) if last_error.as_ref() == Some(&error) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot reload, so the previous settings stay in use");
                    last_error = Some(error);
                }
            }
        }
    }
}

impl SetupTask<'_> {
    pub(super) async fn apply_files(&mut self, (file_config, report): Files) {
        let config = report.cell.apply_to_config(&file_config);
        self.site_state.set_cluster(report.trust_bundle.cluster);
        if config.site != self.config.site {
            self.site_state.set_site(&config, &config.site);
        }
        if file_config != self.file_config {
            tracing::info!("reloaded the configuration");
        }
        (self.file_config, self.cell, self.config) = (file_config, report.cell, config);
        self.apply_changes(Some(report.trust_bundle)).await;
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

pub(super) fn load_files(
    config_file: Option<&Path>,
    current: AgentConfig,
) -> Result<Files, String> {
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
    Ok((config, report))
}
