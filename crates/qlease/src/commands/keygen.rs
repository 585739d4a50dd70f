//! `qlease keygen`: generates private keys on the host that will use them.

use std::path::PathBuf;

use qlease_config::gateway_key::{GATEWAY_PUBLIC_FILE_NAME, generate_gateway_key};
use qlease_config::keys::{
    OPERATOR_PUBLIC_FILE_NAME, REPLICA_PUBLIC_FILE_NAME, generate_operator_key,
    generate_replica_keys,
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
        /// Signature suite of the attestation key, the same on all replicas
        #[arg(long, default_value_t)]
        suite: SignatureSuite,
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

pub fn run_command(command: KeygenCommand) -> anyhow::Result<()> {
    let (public_key, public_key_file) = match command {
        KeygenCommand::Replica {
            output_directory,
            suite,
        } => (
            generate_replica_keys(&output_directory, suite)?.identity_key,
            output_directory.join(REPLICA_PUBLIC_FILE_NAME),
        ),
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
        "Wrote {} with fingerprint {}",
        public_key_file.display(),
        public_key.compute_fingerprint()
    ));
    Ok(())
}
