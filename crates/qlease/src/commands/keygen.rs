//! `qlease keygen`: generates private keys on the host that will use them. It keeps existing keys.

use std::path::PathBuf;

use anyhow::ensure;
use qlease_config::gateway_key::{
    GATEWAY_KEY_FILE_NAME, GATEWAY_PUBLIC_FILE_NAME, generate_gateway_key,
};
use qlease_config::keys::{
    IDENTITY_KEY_FILE_NAME, OPERATOR_KEY_FILE_NAME, OPERATOR_PUBLIC_FILE_NAME,
    REPLICA_PUBLIC_FILE_NAME, generate_operator_key, generate_replica_keys,
};
use qlease_core::SignatureSuite;
use qlease_registry::validate_name;

use crate::terminal::print_message;

#[derive(clap::Subcommand)]
pub enum KeygenCommand {
    /// Write identity.key, attestation.key and replica.pub
    Replica {
        /// Directory for the key files
        #[arg(long = "out-dir", value_name = "DIR")]
        output_directory: PathBuf,
        /// Signature suite of the attestation key, the same on all replicas [default: ml-dsa-44+fn-dsa-512]
        #[arg(long)]
        suite: Option<SignatureSuite>,
    },
    /// Write gateway.key, and gateway.pub for `qlease gateway-key add`
    Gateway {
        /// The site that the gateway serves
        #[arg(long, value_name = "NAME")]
        site: String,
        /// The gateway's name, such as its host name; keep it when you rotate the key
        #[arg(long)]
        name: String,
        /// Directory for the key files
        #[arg(long = "out-dir", value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Write operator.key and operator.pub
    Operator {
        /// Directory for the key files
        #[arg(long = "out-dir", value_name = "DIR")]
        output_directory: PathBuf,
    },
}

impl KeygenCommand {
    fn get_private_key_file(&self) -> PathBuf {
        match self {
            Self::Replica {
                output_directory, ..
            } => output_directory.join(IDENTITY_KEY_FILE_NAME),
            Self::Gateway {
                output_directory, ..
            } => output_directory.join(GATEWAY_KEY_FILE_NAME),
            Self::Operator { output_directory } => output_directory.join(OPERATOR_KEY_FILE_NAME),
        }
    }
}

pub fn run_command(command: KeygenCommand) -> anyhow::Result<()> {
    let action = if command.get_private_key_file().exists() {
        "Kept the existing key of"
    } else {
        "Wrote"
    };
    let (public_key, public_key_file) = match command {
        KeygenCommand::Replica {
            output_directory,
            suite,
        } => {
            let keys = generate_replica_keys(
                &output_directory,
                suite.unwrap_or(SignatureSuite::CLUSTER_DEFAULT),
            )?;
            let existing_suite = keys.attestation_key.get_suite();
            let suite = suite.unwrap_or(existing_suite);
            ensure!(
                existing_suite == suite,
                "--suite is {suite}, but the existing key has suite {existing_suite} and is not overwritten"
            );
            (
                keys.identity_key,
                output_directory.join(REPLICA_PUBLIC_FILE_NAME),
            )
        }
        KeygenCommand::Gateway {
            site,
            name,
            output_directory,
        } => {
            validate_name(&site)?;
            validate_name(&name)?;
            (
                generate_gateway_key(&output_directory, &site, &name)?.public_key,
                output_directory.join(GATEWAY_PUBLIC_FILE_NAME),
            )
        }
        KeygenCommand::Operator { output_directory } => (
            generate_operator_key(&output_directory)?,
            output_directory.join(OPERATOR_PUBLIC_FILE_NAME),
        ),
    };
    print_message(format_args!(
        "{action} {} with fingerprint {}",
        public_key_file.display(),
        public_key.compute_fingerprint()
    ));
    Ok(())
}
