//! Takes the HTTP port's connections, so that strangers can hold only a few, and not for long.
//!
//! A connection carries one request. So there is none that has shown the credential and then lies idle.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hawser_net::Unproven;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::Credential;

/// For the whole of a request without the credential, and its answer. A health check can wait for a majority.
const STRANGER_LIMIT: Duration = Duration::from_secs(30);

/// Several times the longest path, percent-encoded.
const MAX_HEAD_BYTES: usize = 64 << 10;

/// What the port serves, by where a connection comes from.
pub(super) struct Routes {
    pub local: Router,
    /// Nothing is encrypted, so none of these takes the credential.
    pub remote: Router,
}

/// Whether a connection stays on this machine. Linux drops packets from outside that claim one of its own addresses.
fn is_local(from: IpAddr, to: IpAddr) -> bool {
    from.to_canonical().is_loopback() || from == to
}

/// Runs until it is dropped. Strangers' connections end with it, since the next to hold the port may learn the credential.
pub(super) async fn accept_all(listener: TcpListener, credential: Credential, routes: Routes) {
    let (mut unproven, mut strangers) = (Unproven::default(), JoinSet::new());
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                while strangers.try_join_next().is_some() {}
                let stays_here = stream.local_addr().is_ok_and(|to| is_local(from.ip(), to.ip()));
                let routes = if stays_here { &routes.local } else { &routes.remote };
                unproven.add(from.ip(), strangers.spawn(admit(stream, credential, routes.clone())));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept connections to the HTTP port");
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
    }
}

/// Serves the connection until it shows the credential, and then leaves it to a task that has no limit.
async fn admit(stream: TcpStream, credential: Credential, routes: Router) {
    let (routes, proven) = (TowerToHyperService::new(routes), Arc::new(Notify::new()));
    let proof = proven.clone();
    let service = service_fn(move |request| {
        if credential.is_shown_in(request.headers()) {
            proof.notify_one();
        }
        routes.call(request)
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(MAX_HEAD_BYTES);
    let mut connection = Box::pin(http.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        _ = &mut connection => {}
        () = tokio::time::sleep(STRANGER_LIMIT) => {}
        () = proven.notified() => drop(tokio::spawn(connection)),
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Semaphore;

    use super::*;

    /// A port whose one page answers once for each permit, the credential, and word of each request.
    async fn port(permits: Arc<Semaphore>) -> (std::net::SocketAddr, String, Arc<Notify>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, asked) = (listener.local_addr().unwrap(), Arc::new(Notify::new()));
        let ((credential, key), tell) = (Credential::random(), asked.clone());
        let page = async move || {
            tell.notify_one();
            permits.acquire().await.unwrap().forget();
            "done"
        };
        let routes = Routes { local: Router::new().route("/", get(page)), remote: Router::new() };
        tokio::spawn(accept_all(listener, credential, routes));
        (address, key, asked)
    }

    async fn say(to: std::net::SocketAddr, text: &str) -> TcpStream {
        let mut stream = TcpStream::connect(to).await.unwrap();
        stream.write_all(text.as_bytes()).await.unwrap();
        stream
    }

    /// All that comes before it is closed.
    async fn rest(mut stream: TcpStream) -> String {
        let mut text = String::new();
        let _reset = stream.read_to_string(&mut text).await;
        text
    }

    fn request(key: &str) -> String {
        format!("GET / HTTP/1.1\r\nAuthorization: Bearer {key}\r\n\r\n")
    }

    #[test]
    fn only_this_machine_is_local() {
        for (from, to, expected) in [
            ("127.0.0.1", "127.0.1.1", true),
            ("::1", "::1", true),
            ("::ffff:127.0.0.1", "::ffff:127.0.1.1", true),
            ("192.0.2.1", "192.0.2.1", true),
            ("192.0.2.2", "192.0.2.1", false),
            ("::ffff:192.0.2.2", "::ffff:192.0.2.1", false),
        ] {
            assert_eq!(is_local(from.parse().unwrap(), to.parse().unwrap()), expected, "{from} to {to}");
        }
    }

    #[tokio::test]
    async fn a_crowd_of_strangers_pushes_out_its_own_oldest_and_no_administrator() {
        let test = async {
            let permits = Arc::new(Semaphore::new(0));
            let (address, key, asked) = port(permits.clone()).await;
            let patient = say(address, &request(&key)).await;
            asked.notified().await;
            let mut crowd = Vec::new();
            for _ in 0..300 {
                crowd.push(say(address, "GET / HT").await);
            }
            permits.add_permits(2);
            assert!(rest(say(address, &request(&key)).await).await.ends_with("done"));
            assert!(rest(patient).await.ends_with("done"));
            for pushed_out in crowd.drain(..44) {
                assert_eq!(rest(pushed_out).await, "");
            }
        };
        tokio::time::timeout(STRANGER_LIMIT - Duration::from_secs(1), test).await.unwrap();
    }

    #[tokio::test]
    async fn only_a_request_with_the_credential_may_take_long() {
        let test = async {
            let permits = Arc::new(Semaphore::new(0));
            let (address, key, asked) = port(permits.clone()).await;
            let (silent, patient) = (say(address, "").await, say(address, &request(&key)).await);
            asked.notified().await;
            let guessing = say(address, &request("guess")).await;
            asked.notified().await;
            tokio::time::pause();
            tokio::time::advance(STRANGER_LIMIT).await;
            tokio::time::resume();
            assert_eq!(rest(silent).await + &rest(guessing).await, "");
            permits.add_permits(1);
            assert!(rest(patient).await.ends_with("done"));
        };
        tokio::time::timeout(2 * STRANGER_LIMIT - Duration::from_secs(1), test).await.unwrap();
    }
}
