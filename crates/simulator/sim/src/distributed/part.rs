//! The file in which one process hands over its part of a run.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib_with_limit;
use qlease_config::{ConfigError, FileAccess, read_file, write_file};
use qlease_core::{Digest, WallTime, codec};

use crate::output::RunOutput;

/// The operator's part is the largest: about 100 bytes for each of up to 10 million decisions.
const PART_SIZE_MAX: usize = 1 << 30;
const COMPRESSION_LEVEL: u8 = 9;

/// What a process did in a run.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Role {
    Shard { index: usize, shard_count: usize },
    Operator,
    Monitor { server_names: Vec<String> },
}

/// One process's output, with what identifies its run.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    pub(crate) scenario_digest: Digest,
    pub(crate) start: WallTime,
    pub(crate) role: Role,
    pub(crate) output: RunOutput,
}

impl Part {
    pub(crate) fn write_file(&self, path: &Path) -> Result<(), ConfigError> {
        write_file(
            path,
            &compress_to_vec_zlib(&codec::encode(self), COMPRESSION_LEVEL),
            FileAccess::Public,
        )
    }

    pub(crate) fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let describe_error = |cause: String| {
            ConfigError::from_message(path, format!("not a part of a run: {cause}"))
        };
        let bytes = decompress_to_vec_zlib_with_limit(
            &read_file(path, PART_SIZE_MAX as u64)?,
            PART_SIZE_MAX,
        )
        .map_err(|error| describe_error(error.to_string()))?;
        codec::decode(&bytes, PART_SIZE_MAX).map_err(|error| describe_error(error.to_string()))
    }
}
