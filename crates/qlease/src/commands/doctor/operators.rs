//! Warnings about the operators' keys and tokens.

use qlease_client::{Client, ClientError};
use qlease_core::Digest;
use qlease_registry::Configuration;

pub fn find_lockout_warning(configuration: &Configuration) -> Option<String> {
    let operators = configuration.operators.values();
    let administrators = operators.filter(|operator| operator.is_permanent_administrator());
    format_lockout_warning(
        administrators.count(),
        configuration.approval_threshold.into(),
    )
}

pub fn format_lockout_warning(
    administrator_count: usize,
    approval_threshold: usize,
) -> Option<String> {
    (administrator_count <= approval_threshold).then(|| {
        format!("administrator count is {administrator_count} and approval_threshold is {approval_threshold}, so one lost key blocks every change of operators and replicas permanently; add an administrator")
    })
}

/// Describes the usable join tokens of the operators whose key fingerprints `is_removed` selects. It gets
/// `None` for a token whose creation is pruned.
pub async fn list_token_warnings(
    client: &Client,
    is_removed: impl Fn(Option<&Digest>) -> bool,
) -> Result<Vec<String>, ClientError> {
    let tokens = client.list_token_authors().await?.into_iter();
    let warnings = tokens.filter_map(|(token, author)| {
        let condition = match author {
            Some((fingerprint, name)) if is_removed(Some(&fingerprint)) => format!("without its creator {name}"),
            Some(_) => return None,
            None if is_removed(None) => "although its creator, whom only archives name, may be removed".into(),
            None => return None,
        };
        Some(format!(
            "join token {0} of site {1} stays usable {condition}; end it with `qlease robot join-token revoke --token {0}`",
            token.id, token.site
        ))
    });
    Ok(warnings.collect())
}
