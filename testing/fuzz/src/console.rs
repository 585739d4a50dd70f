//! Property: a shared console answers every HTTP request without a server error, and serves none
//! that lacks the token. An input is a request line and headers, a zero byte, and a body.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use qlease_client::{Client, ClientOptions};
use qlease_console::{AccessToken, Console};
use qlease_fixtures::{TestCluster, WAIT_TIMEOUT, create_key};
use tokio::runtime::Runtime;

const ORIGIN: &str = "https://console.example";

/// A console whose replicas never answer.
struct Server {
    console: Console,
    _replica_listener: TcpListener,
    _runtime: Runtime,
}

static SERVER: LazyLock<Server> = LazyLock::new(|| {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = vec![listener.local_addr().unwrap().into(); 7];
    let options = ClientOptions {
        timeout: Duration::ZERO,
        ..ClientOptions::new(TestCluster::new(1).bundle, create_key(1), addresses)
    };
    let runtime = Runtime::new().unwrap();
    let console = runtime.block_on(async {
        let (client, origin) = (Client::connect(options).unwrap(), ORIGIN.parse().unwrap());
        Console::start_with_fleet(
            client.into(),
            qlease_console::LocalAddress::Port(0),
            AccessToken::generate(),
            Some(qlease_console::ProxyOptions {
                origin,
                sign_in_address: qlease_console::LocalAddress::Socket("/dev/null".into()),
            }),
        )
        .await
        .unwrap()
    });
    Server {
        console,
        _replica_listener: listener,
        _runtime: runtime,
    }
});

pub(crate) fn check_request(input: &[u8]) -> bool {
    let url = SERVER.console.get_url();
    let status = send_request(input, "wrong");
    assert!(
        (400..500).contains(&status),
        "status without the token is {status}"
    );
    let status = send_request(input, url.split_once("#token=").unwrap().1);
    assert!(status < 500 || status == 503, "status is {status}");
    // A shared console decodes this request, and then refuses it because it adds trust.
    match input.starts_with(b"POST /api/v1/join-tokens ") {
        true => status == 403,
        false => matches!(status, 200 | 404 | 503),
    }
}

pub(crate) fn create_samples() -> Vec<Vec<u8>> {
    let requests = [
        ("GET", "overview", ""),
        (
            "GET",
            "robots?site=north&labels=a=b&mode=silent&cursor=a&limit=5",
            "",
        ),
        (
            "GET",
            "decisions?robot=a&operator=b&reason=c&before=9&limit=5",
            "",
        ),
        ("GET", "decisions.csv?since=2020-01-31T14:00Z&until=8h", ""),
        ("GET", "decisions?cell=default&after=default:1,a:2", ""),
        ("GET", "events?after=0", ""),
        ("GET", "audit/events?after=0&robot=a", ""),
        ("GET", "robots?at=8h&search=a", ""),
        ("GET", "operations/0/robots", ""),
        (
            "POST",
            "operations",
            r#"{"selector":{"ids":["- amr-1, amr-2 & amr-3"]},"change":{"action":"revoke"}}"#,
        ),
        ("POST", "join-tokens/0/waiting", "{}"),
        ("POST", "operations/0/submit", r#"{"reason":"spill"}"#),
        (
            "POST",
            "join-tokens",
            r#"{"site":"north","zones":["dock"],"count":1,"lifetime_s":60}"#,
        ),
    ];
    requests.map(|(method, path, body)| {
        format!("{method} /api/v1/{path} HTTP/1.1\nOrigin: {ORIGIN}\nX-Forwarded-Email: lead@example.com\0{body}").into_bytes()
    }).into()
}

/// Returns the status code. A handler that panics closes the connection without one.
fn send_request(input: &[u8], token: &str) -> u16 {
    let mut parts = input.splitn(2, |byte| *byte == 0);
    let (head, body) = (parts.next().unwrap(), parts.next().unwrap_or_default());
    let lines = head
        .split(|byte| b"\r\n".contains(byte))
        .filter(|line| !line.is_empty());
    let headers = format!(
        "\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let request = [
        &Vec::from_iter(lines).join(&b"\r\n"[..]),
        headers.as_bytes(),
        body,
    ]
    .concat();
    let mut stream = TcpStream::connect(SERVER.console.get_address().to_string()).unwrap();
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    stream.write_all(&request).unwrap();
    let mut prefix = *b"HTTP/1.1 000";
    stream.read_exact(&mut prefix).unwrap();
    str::from_utf8(&prefix["HTTP/1.1 ".len()..])
        .unwrap()
        .parse()
        .unwrap()
}
