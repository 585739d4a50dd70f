//! Join tokens, and the approval of the robots that hold one. `docs/protocol/join.md` has the
//! security argument.

mod approval;
mod requests;

use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use qlease_config::{HostAddress, JoinTokenFile};
use qlease_core::join::JoinSecret;
use qlease_core::signing_key::generate_random_bytes;
use qlease_core::{Admission, Digest, GrantTerms, RobotId};
use qlease_registry::{
    Command, EntryError, JoinToken, JoinTokenRecord, Labels, Outcome, Query, QueryResult,
    SignedDecision,
};
use serde::Serialize;

pub use self::approval::{RobotChoice, WaitingList, WaitingRobot};
use crate::read::read_result;
use crate::{Client, ClientError, InputError, SiteDirectory, format_time};

/// The longest lifetime of a token in days.
const LIFETIME_DAYS_MAX: u64 = 366;
const CONCURRENT_QUERY_COUNT_MAX: usize = 16;

/// Why a token cannot be created or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum JoinError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Token(#[from] EntryError),
    #[error(
        "a join token needs a count of at least 1 and a lifetime of 1 second to {LIFETIME_DAYS_MAX} days"
    )]
    InvalidTerms,
    #[error("site {0:?} has no gateway addresses; publish them with `qlease site set-gateways`")]
    NoGateways(String),
    #[error("robot {0} is named twice with different key hashes")]
    ConflictingChoices(RobotId),
    #[error("another operator created this join token, so its file is needed")]
    FileRequired,
    #[error("no gateway lists its waiting robots: {0}")]
    GatewaysUnavailable(String),
}

impl JoinError {
    /// Returns whether the decision may have been applied, or may be applied later (R3).
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::Client(ClientError::OutcomeUnknown { .. }))
    }
}

/// The terms of a new token, with names in place of IDs.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "`JoinToken` describes the fields")]
pub struct TokenTerms {
    pub site: String,
    pub zones: Vec<String>,
    pub labels: Labels,
    pub lifetime: Duration,
    /// The end of the grants.
    pub until: Option<crate::EndTime>,
    pub is_proxied: bool,
    pub robot_count_max: u32,
}

/// A registered token, with names in place of IDs.
#[derive(Clone, Debug, Serialize)]
pub struct TokenView {
    /// The first 16 hexadecimal digits of the token's ID.
    pub id: String,
    /// The site of approved robots.
    pub site: String,
    /// Their zones.
    pub zones: Vec<String>,
    /// Their labels.
    pub labels: Labels,
    /// The terms of their grants.
    #[serde(flatten)]
    pub terms: crate::TermsView,
    /// The expiry in RFC 3339 form.
    pub expires_at: String,
    /// The most robots that it enrols.
    pub count: u32,
    /// The number that it has enrolled.
    pub used_count: u32,
    /// `usable`, `revoked`, `expired` or `used_up`.
    pub state: &'static str,
    /// The replicated record.
    #[serde(skip)]
    pub record: JoinTokenRecord,
}

/// How an operator names a token.
#[derive(Clone, Debug)]
pub enum TokenReference {
    /// [`TokenView::id`]. Only the token's creator can derive its secret from it.
    Id(String),
    /// The token's file.
    File(Box<JoinTokenFile>),
}

impl Client {
    /// Creates a token's file, and the command that registers it.
    pub async fn plan_join_token(
        &self,
        terms: TokenTerms,
    ) -> Result<(JoinTokenFile, Command), JoinError> {
        if terms.robot_count_max == 0
            || !(1..=LIFETIME_DAYS_MAX * 86_400).contains(&terms.lifetime.as_secs())
        {
            return Err(JoinError::InvalidTerms);
        }
        let ((), sites, directory) = tokio::try_join!(
            self.require_latest_rules(),
            self.get_site_directory(),
            self.get_gateway_directory()
        )?;
        let site_id = sites.find_site(&terms.site)?.id;
        let zones = sites.find_zones(site_id, &terms.zones)?;
        let gateways = Some(HostAddress::list_published(&directory, &terms.site))
            .filter(|published| !published.is_empty())
            .or_else(|| self.gateways.get(&terms.site).cloned())
            .ok_or_else(|| JoinError::NoGateways(terms.site.clone()))?;
        let end = self.resolve_end(terms.until.as_ref()).await?;
        let grant_terms = GrantTerms::default()
            .with_end(end)
            .with_proxied(terms.is_proxied);
        let salt = generate_random_bytes();
        let file = JoinTokenFile {
            site: terms.site,
            gateways,
            // A later approval would enrol a robot that nobody trusts.
            expiry: (qlease_clock::read_wall_time() + terms.lifetime)
                .min(end.unwrap_or(qlease_core::WallTime::MAX)),
            secret: self.derive_secret(salt),
            bundle: self.get_trust_bundle().as_ref().clone(),
        };
        let command = Command::CreateJoinToken(JoinToken {
            id: file.secret.compute_token_id(),
            salt,
            site_id,
            admission: Admission {
                zones,
                terms: grant_terms,
            },
            labels: terms.labels,
            expiry: file.expiry,
            robot_count_max: terms.robot_count_max,
        });
        Ok((file, command))
    }

    /// Submits a decision that creates or revokes a token. Fails unless it is applied.
    pub async fn apply_token_decision(&self, signed: &SignedDecision) -> Result<(), JoinError> {
        match self.submit_decision(signed).await?.record.outcomes[..] {
            [Outcome::Rejected(error)] => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Revokes a token, and returns its new state.
    pub async fn revoke_join_token(
        &self,
        reference: &TokenReference,
        reason: &str,
    ) -> Result<TokenView, JoinError> {
        let mut token = self.find_join_token(reference).await?;
        let command = Command::RevokeJoinToken(token.record.token.get_key());
        self.apply_token_decision(&self.sign_decision(command, reason))
            .await?;
        // The receipts are the result. A further read could fail, and its error would hide them.
        (token.state, token.record.is_revoked) = ("revoked", true);
        Ok(token)
    }

    /// Returns the tokens of all sites, newest first.
    pub async fn list_join_tokens(&self) -> Result<Vec<TokenView>, ClientError> {
        let sites = self.list_sites().await?;
        let site_ids = Vec::from_iter(sites.iter().map(|site| site.id));
        let mut records: Vec<_> = stream::iter(site_ids)
            .map(|site_id| async move { read_result!(self, Query::JoinTokens(site_id), QueryResult::JoinTokens(value) => value) })
            .buffer_unordered(CONCURRENT_QUERY_COUNT_MAX)
            .try_concat()
            .await?;
        records.sort_by_key(|record| std::cmp::Reverse(record.sequence));
        let sites = SiteDirectory::from_iter(sites);
        Ok(records
            .into_iter()
            .map(|record| describe_token(&sites, record))
            .collect())
    }

    /// Returns the usable tokens, each with the key fingerprint and the name of its creator, unless
    /// its creation is pruned.
    pub async fn list_token_authors(
        &self,
    ) -> Result<Vec<(TokenView, Option<(Digest, String)>)>, ClientError> {
        let mut tokens = self.list_join_tokens().await?;
        tokens.retain(|token| token.state == "usable");
        let reads = stream::iter(tokens).map(|token| async {
            let creation = self.find_log_entry(token.record.sequence).await?;
            let author = creation
                .map(|entry| (entry.signed.decision.author, entry.get_author_name().into()));
            Ok((token, author))
        });
        reads
            .buffered(CONCURRENT_QUERY_COUNT_MAX)
            .try_collect()
            .await
    }

    /// Finds the registered token that `reference` names.
    pub async fn find_join_token(
        &self,
        reference: &TokenReference,
    ) -> Result<TokenView, JoinError> {
        let is_match = |view: &TokenView| reference.names_token(view);
        // An operator of another site can register a copy of an ID, but only after the original.
        let token = self.list_join_tokens().await?.into_iter().rfind(is_match);
        Ok(token.ok_or(EntryError::UnknownJoinToken)?)
    }

    fn derive_secret(&self, salt: [u8; 16]) -> JoinSecret {
        JoinSecret(Digest::compute(
            "qlease/join-secret",
            &(self.signing_key.get_seed(), salt),
        ))
    }
}

impl TokenReference {
    pub(crate) fn names_token(&self, view: &TokenView) -> bool {
        match self {
            Self::Id(id) => view.id.eq_ignore_ascii_case(id.trim()),
            Self::File(file) => {
                view.site == file.site && view.record.token.id == file.secret.compute_token_id()
            }
        }
    }
}

/// Returns [`TokenView::id`] for the full `token_id`.
pub fn format_token_id(token_id: Digest) -> String {
    format!("{token_id:.16}")
}

fn describe_token(sites: &SiteDirectory, record: JoinTokenRecord) -> TokenView {
    let token = &record.token;
    TokenView {
        id: format_token_id(token.id),
        site: sites.get_site_name(token.site_id),
        zones: sites.get_zone_names(Some(token.site_id), &token.admission.zones),
        labels: token.labels.clone(),
        terms: sites.create_terms_view(token.site_id, &token.admission.terms),
        expires_at: format_time(token.expiry),
        count: token.robot_count_max,
        used_count: record.used_count,
        state: match record.check_approval(qlease_clock::read_wall_time(), 1) {
            Ok(()) => "usable",
            Err(EntryError::JoinTokenRevoked) => "revoked",
            Err(EntryError::JoinTokenExpired) => "expired",
            Err(_) => "used_up",
        },
        record,
    }
}
