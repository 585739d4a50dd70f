//! Finds the person behind a session cookie of oauth2-proxy.
//!
//! One check passes through oauth2-proxy, which renews the session's tokens, to the provider's
//! userinfo endpoint. A session has at most one check in progress, always with its newest cookie, so
//! no refresh token is used twice. A request waits for a check that starts after its arrival, unless
//! the provider has just failed or limited its rate. While it does, a session continues only if the
//! provider's last answers about it and about its person were no refusals, so an outage blocks no
//! revocation and readmits nobody.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::header::{COOKIE, HOST, SET_COOKIE};
use axum::http::{HeaderMap, HeaderValue, Request, StatusCode};
use cookie::Cookie;
use hyper_util::rt::TokioIo;
use qlease_core::Digest;
use qlease_registry::Person;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::LocalAddress;

pub(crate) const PERSON_HEADER: &str = "x-forwarded-email";

/// The `cookie_name` of `deploy/console/oauth2-proxy.cfg`. A large session has several numbered cookies.
const COOKIE_NAME: &str = "__Host-qlease";
/// Matches `api_routes`, so that a request without a session gets no redirect.
const CHECK_PATH: &str = "/api/session";

/// How long a request waits for a check if an earlier result is still valid.
const CHECK_WAIT_MAX: Duration = Duration::from_secs(3);
const CHECK_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after each consecutive failure of the provider grows by this. Auth0 allows five a minute.
const RETRY_DELAY_STEP: Duration = Duration::from_secs(15);
const RETRY_STEP_COUNT_MAX: u32 = 4;
/// How long a result of oauth2-proxy counts. It exceeds the longest pause.
const RESULT_LIFETIME: Duration = Duration::from_secs(90);
/// A browser that has missed a renewal still finds its session under this many earlier cookies.
const COOKIE_HISTORY_LENGTH: usize = 8;
const SESSION_COUNT_MAX: usize = 4096;

/// The values of a session's cookies by name.
type CookieValues = BTreeMap<String, String>;

/// The sessions that browsers have presented.
pub(crate) struct SessionTable {
    proxy_address: LocalAddress,
    state: Mutex<TableState>,
}

#[derive(Default)]
struct TableState {
    sessions: HashMap<Digest, watch::Sender<Session>>,
    refused_people: HashSet<Person>,
    has_provider_accepted: bool,
}

/// What the provider says about one session. It can end one and keep the person's others.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Accepted,
    /// It lasts until the provider accepts the session.
    Refused,
    /// The last check did not reach the provider, or the provider failed.
    Unknown,
}

struct Session {
    cookies: CookieValues,
    /// The last `Set-Cookie` value for each name, including deletions.
    set_cookie_values: BTreeMap<String, HeaderValue>,
    /// The table's keys for this session, oldest first.
    keys: Vec<Digest>,
    person: Option<Person>,
    /// When oauth2-proxy last answered.
    answered_at: Instant,
    verdict: Verdict,
    started_check_count: u64,
    finished_check_count: u64,
    failure_count: u32,
    retry_at: Instant,
}

impl SessionTable {
    pub(crate) fn new(proxy_address: LocalAddress) -> Arc<Self> {
        Arc::new(Self {
            proxy_address,
            state: Mutex::default(),
        })
    }

    /// Checks the session whose cookies are in `headers`. Returns its person, or `None` if the browser
    /// must sign in, and the `Set-Cookie` values that bring the browser up to date.
    pub(crate) async fn find_person(
        self: &Arc<Self>,
        headers: &HeaderMap,
    ) -> (Option<Person>, Vec<HeaderValue>) {
        let presented = read_session_cookies(headers);
        let Some(sender) = self.find_session(&presented) else {
            return (None, Vec::new());
        };
        let has_result = sender.borrow().get_person().is_some();
        let wait_max = if has_result {
            CHECK_WAIT_MAX
        } else {
            CHECK_TIMEOUT
        };
        timeout(wait_max, self.wait_for_check(&sender)).await.ok();
        let (person, verdict, new_cookies) = {
            let session = sender.borrow();
            let values = session.set_cookie_values.values();
            let new_cookies = values.filter(|_| session.cookies != presented).cloned();
            (
                session.get_person().cloned(),
                session.verdict,
                new_cookies.collect(),
            )
        };
        let refused_people = &self.lock_state().refused_people;
        let person = person.filter(|person| match verdict {
            Verdict::Accepted => true,
            Verdict::Refused => false,
            Verdict::Unknown => !refused_people.contains(person),
        });
        (person, new_cookies)
    }

    fn lock_state(&self) -> std::sync::MutexGuard<'_, TableState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn find_session(&self, cookies: &CookieValues) -> Option<watch::Sender<Session>> {
        let key = (!cookies.is_empty()).then(|| compute_key(cookies))?;
        let sessions = &mut self.lock_state().sessions;
        if sessions.len() >= SESSION_COUNT_MAX * COOKIE_HISTORY_LENGTH {
            sessions.retain(|_, session| session.borrow().get_person().is_some());
        }
        let session = sessions.entry(key).or_insert_with(|| {
            watch::Sender::new(Session {
                cookies: cookies.clone(),
                set_cookie_values: BTreeMap::new(),
                keys: vec![key],
                person: None,
                answered_at: Instant::now(),
                verdict: Verdict::Unknown,
                started_check_count: 0,
                finished_check_count: 0,
                failure_count: 0,
                retry_at: Instant::now(),
            })
        });
        Some(session.clone())
    }

    async fn wait_for_check(self: &Arc<Self>, sender: &watch::Sender<Session>) {
        let mut receiver = sender.subscribe();
        let required_count = receiver.borrow().started_check_count + 1;
        loop {
            let mut is_finished = false;
            sender.send_if_modified(|session| {
                is_finished = session.finished_check_count >= required_count
                    || Instant::now() < session.retry_at;
                if !is_finished && session.started_check_count == session.finished_check_count {
                    session.started_check_count += 1;
                    // The check outlives a cancelled request, or a renewed cookie would be lost.
                    tokio::spawn(self.clone().run_check(sender.clone()));
                }
                false
            });
            if is_finished || receiver.changed().await.is_err() {
                return;
            }
        }
    }

    async fn run_check(self: Arc<Self>, sender: watch::Sender<Session>) {
        let cookies = sender.borrow().cookies.clone();
        let result = timeout(CHECK_TIMEOUT, send_check(&self.proxy_address, &cookies)).await;
        let mut state = self.lock_state();
        sender.send_modify(|session| {
            session.finished_check_count += 1;
            if session.verdict == Verdict::Accepted {
                session.verdict = Verdict::Unknown;
            }
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok((status, headers)) => session.apply_answer(status, &headers, &mut state),
                Err(error) => {
                    let address = &self.proxy_address;
                    eprintln!(
                        "error: cannot check a session with oauth2-proxy at {address}: {error}"
                    );
                }
            }
            let key = compute_key(&session.cookies);
            if !session.keys.contains(&key) {
                session.keys.push(key);
                state.sessions.insert(key, sender.clone());
            }
            let kept_count = session.person.as_ref().map_or(0, |_| COOKIE_HISTORY_LENGTH);
            for key in session
                .keys
                .drain(..session.keys.len().saturating_sub(kept_count))
            {
                state.sessions.remove(&key);
            }
        });
    }
}

impl Session {
    fn get_person(&self) -> Option<&Person> {
        let is_current = self.answered_at.elapsed() < RESULT_LIFETIME;
        self.person.as_ref().filter(|_| is_current)
    }

    /// The answer names a person if oauth2-proxy accepted the session. `status` is then the provider's.
    fn apply_answer(&mut self, status: StatusCode, headers: &HeaderMap, state: &mut TableState) {
        for value in headers.get_all(SET_COOKIE) {
            let cookie = value
                .to_str()
                .ok()
                .and_then(|text| Cookie::parse(text).ok());
            let Some(cookie) = cookie.filter(|cookie| is_session_cookie(cookie.name())) else {
                continue;
            };
            let (name, text) = (cookie.name().to_owned(), cookie.value().to_owned());
            self.set_cookie_values.insert(name.clone(), value.clone());
            self.cookies.insert(name, text);
            self.cookies.retain(|_, text| !text.is_empty());
        }
        (self.person, self.answered_at) = (read_person(headers), Instant::now());
        let Some(person) = &self.person else {
            return;
        };
        // Some providers refuse with 400 or 403. One that always does is only configured wrongly.
        let is_refusal = status == StatusCode::UNAUTHORIZED
            || state.has_provider_accepted
                && matches!(status, StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN);
        if status.is_success() {
            (self.verdict, self.failure_count) = (Verdict::Accepted, 0);
            state.has_provider_accepted = true;
            state.refused_people.remove(person);
        } else if is_refusal {
            self.verdict = Verdict::Refused;
            state.refused_people.insert(person.clone());
        } else {
            self.failure_count = RETRY_STEP_COUNT_MAX.min(self.failure_count + 1);
            self.retry_at = Instant::now() + RETRY_DELAY_STEP * self.failure_count;
        }
    }
}

async fn send_check(
    address: &LocalAddress,
    cookies: &CookieValues,
) -> Result<(StatusCode, HeaderMap), Box<dyn std::error::Error + Send + Sync>> {
    let pairs = Vec::from_iter(
        cookies
            .iter()
            .map(|(name, value)| format!("{name}={value}")),
    );
    let request = Request::get(CHECK_PATH)
        .header(HOST, "localhost")
        .header(COOKIE, pairs.join("; "))
        .body(String::new())?;
    let stream = TokioIo::new(address.connect().await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    let _connection = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(connection));
    let (response, _) = sender.send_request(request).await?.into_parts();
    Ok((response.status, response.headers))
}

/// Reads the only [`PERSON_HEADER`].
pub(crate) fn read_person(headers: &HeaderMap) -> Option<Person> {
    let [value] = Vec::from_iter(headers.get_all(PERSON_HEADER))[..] else {
        return None;
    };
    str::from_utf8(value.as_bytes()).ok()?.parse().ok()
}

fn read_session_cookies(headers: &HeaderMap) -> CookieValues {
    let values = headers.get_all(COOKIE).iter();
    let texts = values.map(|value| String::from_utf8_lossy(value.as_bytes()));
    let cookies = texts.flat_map(|text| Cookie::split_parse(text).flatten());
    cookies
        .filter(|cookie| is_session_cookie(cookie.name()))
        .map(|cookie| (cookie.name().to_owned(), cookie.value().to_owned()))
        .collect()
}

fn is_session_cookie(name: &str) -> bool {
    name.strip_prefix(COOKIE_NAME)
        .is_some_and(|suffix| !suffix.contains("csrf"))
}

fn compute_key(cookies: &CookieValues) -> Digest {
    Digest::compute("qlease/console-session", cookies)
}
