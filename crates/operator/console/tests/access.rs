//! The token, `Host` and `Origin` checks, through the HTTP server of a running console.

use std::fs::{self, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;

use qlease_config::keys::write_signing_key;
use qlease_config::{OperatorConfig, write_trust_bundle};
use qlease_console::{AccessToken, Console};
use qlease_fixtures::{TestCluster, WAIT_TIMEOUT, create_key};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const LOCAL_HOST: &str = "Host: localhost:8000";
const API_ROUTE: &str = "GET /api/v1/history";
const PAGE_ROUTE: &str = "GET /";

/// A console whose replicas never answer.
struct TestConsole {
    console: Console,
    token: String,
    _replica_listener: TcpListener,
    _directory: TempDir,
}

impl TestConsole {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let replica_listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let config = OperatorConfig {
            replica_addresses: vec![replica_listener.local_addr().unwrap().into(); 7],
            trust_bundle_file: directory.path().join("trust-bundle.toml"),
            key_file: directory.path().join("operator.key"),
            gateways: Default::default(),
        };
        write_trust_bundle(&config.trust_bundle_file, &TestCluster::new(1).bundle).unwrap();
        write_signing_key(&config.key_file, &create_key(1)).unwrap();
        let console = Console::start(&config.into(), 0, AccessToken::generate())
            .await
            .unwrap();
        Self {
            token: console.get_url().split_once("#token=").unwrap().1.into(),
            console,
            _replica_listener: replica_listener,
            _directory: directory,
        }
    }

    fn format_authorization(&self) -> String {
        format!("Authorization: Bearer {}", self.token)
    }

    /// Requests `route`, checks the status code and returns the response with its headers.
    async fn assert_status(&self, route: &str, headers: &[&str], expected_status: u16) -> String {
        let request_line = format!("{route} HTTP/1.1");
        let lines = [&[&request_line, "Connection: close"], headers].concat();
        let request = lines.join("\r\n") + "\r\n\r\n";
        let mut stream = TcpStream::connect(self.console.get_address().to_string())
            .await
            .unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut response = String::new();
        tokio::time::timeout(WAIT_TIMEOUT, stream.read_to_string(&mut response))
            .await
            .unwrap()
            .unwrap();
        assert!(
            response.starts_with(&format!("HTTP/1.1 {expected_status} ")),
            "expected status {expected_status}:\n{request}{response}"
        );
        response
    }
}

/// Lists the method and path of each operation in the API's specification.
fn list_api_routes() -> Vec<String> {
    let (mut routes, mut path) = (Vec::new(), "");
    for line in include_str!("../assets/openapi.yaml").lines() {
        match line.trim().strip_suffix(':') {
            Some(key) if key.starts_with('/') => path = key,
            Some(method @ ("get" | "post" | "put" | "patch" | "delete")) => {
                let path = path.replace(['{', '}'], "");
                routes.push(format!("{} /api/v1{path}", method.to_uppercase()));
            }
            _ => {}
        }
    }
    routes
}

#[tokio::test]
async fn every_api_route_requires_the_token() {
    let console = TestConsole::start().await;
    let mut routes = list_api_routes();
    assert!(routes.contains(&"POST /api/v1/operations/id/submit".to_owned()));
    routes.push("GET /api/v1/unknown".to_owned());
    for route in &routes {
        let response = console.assert_status(route, &[LOCAL_HOST], 401).await;
        assert!(response.contains("invalid_token"), "{response}");
    }
}

#[tokio::test]
async fn only_the_complete_token_in_a_bearer_header_is_accepted() {
    let console = TestConsole::start().await;
    let token = &console.token;
    for (value, expected_status) in [
        (format!("Bearer {token}"), 200),
        (format!("bearer {}", token.to_uppercase()), 200),
        (format!("Bearer {}", "0".repeat(token.len())), 401),
        (format!("Bearer {}", &token[..token.len() - 1]), 401),
        (format!("Bearer {token}0"), 401),
        (format!("Basic {token}"), 401),
        ("Bearer ".to_owned(), 401),
        (token.clone(), 401),
    ] {
        let headers = [LOCAL_HOST, &format!("Authorization: {value}")];
        console
            .assert_status(API_ROUTE, &headers, expected_status)
            .await;
    }
    let route = format!("{API_ROUTE}?token={token}");
    let headers = [LOCAL_HOST, &format!("Cookie: token={token}")];
    console.assert_status(&route, &headers, 401).await;
}

#[tokio::test]
async fn foreign_host_or_origin_is_refused_despite_the_token() {
    let console = TestConsole::start().await;
    let authorization = console.format_authorization();
    let cases: [(&[&str], u16); _] = [
        (&["Host: localhost"], 200),
        (&["Host: 127.0.0.1:1"], 200),
        (&["Host: [::1]:8000"], 200),
        (&[LOCAL_HOST, "Origin: http://localhost:8000"], 200),
        (&[], 403),
        (&["Host: localhost.other.test"], 403),
        (&["Host: 127.0.0.1.other.test"], 403),
        (&["Host: localhost@other.test"], 403),
        (&["Host: other.test", "Origin: http://other.test"], 403),
        (&[LOCAL_HOST, "Origin: http://other.test"], 403),
        (&[LOCAL_HOST, "Origin: http://localhost:8001"], 403),
        (&[LOCAL_HOST, "Origin: https://localhost:8000"], 403),
        (&[LOCAL_HOST, "Origin: null"], 403),
    ];
    for (headers, expected_status) in cases {
        let headers = [headers, &[&authorization]].concat();
        for route in [API_ROUTE, PAGE_ROUTE] {
            console
                .assert_status(route, &headers, expected_status)
                .await;
        }
    }
}

#[tokio::test]
async fn responses_have_security_headers_and_omit_the_token() {
    let console = TestConsole::start().await;
    for (route, headers, status) in [
        (PAGE_ROUTE, &[LOCAL_HOST][..], 200),
        (API_ROUTE, &[LOCAL_HOST], 401),
        (
            API_ROUTE,
            &[LOCAL_HOST, &console.format_authorization()],
            200,
        ),
    ] {
        let response = console.assert_status(route, headers, status).await;
        assert!(!response.contains(&console.token));
        let (response_headers, _) = response.split_once("\r\n\r\n").unwrap();
        assert!(!response_headers.contains("access-control-allow"));
        for expected in [
            "content-security-policy: default-src 'self'",
            "frame-ancestors 'none'",
            "x-content-type-options: nosniff",
            "cache-control: no-store",
        ] {
            assert!(response_headers.contains(expected), "{response_headers}");
        }
    }
}

#[test]
fn token_file_is_private_persistent_and_validated() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("token");
    let token = AccessToken::load_or_create(&path).unwrap();
    let contents = fs::read_to_string(&path).unwrap();
    assert!(!format!("{token:?}").contains(&contents));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    AccessToken::load_or_create(&path).unwrap();
    assert_eq!(fs::read_to_string(&path).unwrap(), contents);

    for malformed in ["", &contents[2..], &"x".repeat(64)] {
        fs::write(&path, malformed).unwrap();
        let error = AccessToken::load_or_create(&path).unwrap_err();
        assert!(
            error.to_string().contains("64 hexadecimal digits"),
            "{error}"
        );
    }
    fs::write(&path, contents + "\n").unwrap();
    AccessToken::load_or_create(&path).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    AccessToken::load_or_create(&path).unwrap_err();
}
