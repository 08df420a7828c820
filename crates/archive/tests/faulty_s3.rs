//! S3 servers that are slow, silent, or return what no node wrote.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};
use std::{env, process::Command, thread};

use mergeledger_archive::{Archive, ArchiveError};

const TIMEOUT: Duration = Duration::from_secs(3);
const ACCESS_KEY: &str = "faulty-s3-test";

/// Credentials come from the environment, so the current test runs again in a process that has them.
fn run_with_credentials(run_test: fn()) {
    run_with_environment(&[], run_test);
}

fn run_with_environment(variables: &[(&str, &str)], run_test: fn()) {
    if env::var("AWS_ACCESS_KEY_ID").is_ok_and(|key| key == ACCESS_KEY) {
        return run_test();
    }
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap()]).env_clear();
    command.envs(variables.iter().copied());
    command.env("AWS_ACCESS_KEY_ID", ACCESS_KEY).env("AWS_SECRET_ACCESS_KEY", "secret");
    let stdout = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(stdout.contains("ok. 1 passed"), "{stdout}");
}

/// `respond` gets each connection after the head of its request.
fn start_server(respond: fn(&mut BufReader<TcpStream>)) -> Archive {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("s3://ledger/prefix?endpoint=http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().map(|stream| BufReader::new(stream.unwrap())) {
            (&mut stream).lines().map_while(Result::ok).find(String::is_empty);
            thread::spawn(move || respond(&mut stream));
        }
    });
    Archive::open_with_timeout(&url.parse().unwrap(), TIMEOUT).unwrap()
}

fn write_head(stream: &mut BufReader<TcpStream>, status: u16, byte_count: usize) {
    let headers =
        "Connection: close\r\nETag: \"1\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT";
    write!(
        stream.get_mut(),
        "HTTP/1.1 {status} \r\n{headers}\r\nContent-Length: {byte_count}\r\n\r\n"
    )
    .unwrap();
}

fn write_response(stream: &mut BufReader<TcpStream>, status: u16, body: &str) {
    write_head(stream, status, body.len());
    stream.get_mut().write_all(body.as_bytes()).unwrap();
}

#[track_caller]
fn assert_unavailable<T>(result: Result<T, ArchiveError>, expected: &str) {
    let Err(ArchiveError::Unavailable { message, .. }) = result else {
        panic!("expected {expected:?}, got {:?}", result.err())
    };
    assert!(message.contains(expected) && !message.contains(ACCESS_KEY), "{message}");
}

#[test]
fn slow_transfers_outlast_the_timeout() {
    const CHUNK_BYTES: usize = 1 << 20;
    const CHUNK_COUNT: usize = 96;
    const CHUNK_INTERVAL: Duration = Duration::from_millis(40);
    run_with_credentials(|| {
        let receiving_archive = start_server(|stream| {
            for _ in 0..CHUNK_COUNT {
                stream.read_exact(&mut vec![0; CHUNK_BYTES]).unwrap();
                thread::sleep(CHUNK_INTERVAL);
            }
            write_response(stream, 200, "");
        });
        let sending_archive = start_server(|stream| {
            write_head(stream, 200, CHUNK_COUNT * CHUNK_BYTES);
            for _ in 0..CHUNK_COUNT {
                stream.get_mut().write_all(&vec![7; CHUNK_BYTES]).unwrap();
                thread::sleep(CHUNK_INTERVAL);
            }
        });
        let start_time = Instant::now();
        let bytes = sending_archive.read_object("object").unwrap();
        assert!(bytes == vec![7; CHUNK_COUNT * CHUNK_BYTES]);
        receiving_archive.create_object("object", bytes).unwrap();
        assert!(start_time.elapsed() > 2 * TIMEOUT);
    });
}

#[test]
fn stalled_transfers_time_out() {
    run_with_credentials(|| {
        let silent_archive = start_server(|_| thread::sleep(Duration::MAX));
        let stalling_archive = start_server(|stream| {
            write_head(stream, 200, 10);
            thread::sleep(Duration::MAX);
        });
        let requests: [&(dyn Fn() -> _ + Sync); 4] = [
            &|| silent_archive.create_object("object", vec![0; 64 << 20].into()),
            &|| silent_archive.read_object("object").map(drop),
            &|| stalling_archive.read_object("object").map(drop),
            &|| stalling_archive.list_objects("").map(drop),
        ];
        thread::scope(|scope| {
            for request in requests {
                scope.spawn(|| assert_unavailable(request(), "no progress for 3s"));
            }
        });
    });
}

#[test]
fn listing_omits_directory_markers_and_foreign_keys() {
    run_with_credentials(|| {
        let archive = start_server(|stream| {
            let keys = ["", "a", "a/", "a/1", "a/2/", "a//3", "a/4&#xA;", "a/5\n", "a/../6", "é"];
            let objects = keys.map(|key| {
                format!(
                    "<Contents><Key>prefix/{key}</Key><Size>0</Size>\
                     <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
                )
            });
            let prefixes = ["a/", "/", "b&#xA;/"].map(|name| {
                format!("<CommonPrefixes><Prefix>prefix/{name}</Prefix></CommonPrefixes>")
            });
            let content =
                objects.concat() + &prefixes.concat() + "<IsTruncated>false</IsTruncated>";
            write_response(stream, 200, &format!("<ListBucketResult>{content}</ListBucketResult>"));
        });
        let entries = archive.list_objects("a").unwrap();
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| &entry.name)), ["a/1"]);
        assert_eq!(archive.list_directories("").unwrap(), ["a"]);
    });
}

#[test]
fn incomplete_listing_is_an_error() {
    fn write_page(stream: &mut BufReader<TcpStream>, token: &str) {
        let paging = format!("<IsTruncated>true</IsTruncated>{token}");
        write_response(stream, 200, &format!("<ListBucketResult>{paging}</ListBucketResult>"));
    }
    run_with_credentials(|| {
        let assert_rejected = |expected, respond| {
            let archive = start_server(respond);
            assert_unavailable(archive.list_objects("a"), expected);
            assert_unavailable(archive.list_directories(""), expected);
        };
        assert_rejected("Token is missing", |it| write_page(it, "<NextMarker>a</NextMarker>"));
        assert_rejected("Token is missing", |it| write_page(it, "<NextContinuationToken/>"));
        assert_rejected("repeats the request's token", |stream| {
            write_page(stream, "<NextContinuationToken>a/+=</NextContinuationToken>");
        });
        assert_rejected("IsTruncated", |it| write_response(it, 200, "<ListBucketResult/>"));
        assert_rejected("malformed listing", |stream| {
            write_response(stream, 200, "<ListBucketResult><IsTruncated>false</IsTruncated>");
        });
    });
}

#[test]
fn plain_http_uses_no_proxy_and_follows_no_redirect() {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", proxy.local_addr().unwrap());
    let names = ["http_proxy", "HTTP_PROXY", "all_proxy", "ALL_PROXY", "AWS_PROXY_URL"];
    run_with_environment(&names.map(|name| (name, url.as_str())), || {
        let archive = start_server(|stream| write_response(stream, 200, "content"));
        assert_eq!(archive.read_object("object").unwrap(), "content");
        let archive = start_server(|stream| {
            let headers =
                format!("Location: {}\r\nContent-Length: 0", env::var("http_proxy").unwrap());
            write!(stream.get_mut(), "HTTP/1.1 307 \r\n{headers}\r\n\r\n").unwrap();
        });
        assert_unavailable(archive.read_object("object"), "307");
    });
    proxy.set_nonblocking(true).unwrap();
    assert!(proxy.accept().is_err(), "the proxy got a connection");
}

#[test]
fn unexpected_responses_are_errors_that_name_the_cause() {
    run_with_credentials(|| {
        let archive = start_server(|stream| write_head(stream, 200, 1 << 60));
        assert_unavailable(archive.read_object("object"), "bytes exceed");

        let archive = start_server(|stream| write_response(stream, 200, "<html></html>"));
        assert_unavailable(archive.list_objects("a"), "malformed listing");

        let archive = start_server(|stream| {
            write_response(stream, 404, "<Error><Code>NoSuchBucket</Code></Error>");
        });
        let expected = "the bucket \"ledger\" does not exist";
        assert_unavailable(archive.read_object("object"), expected);
        assert_unavailable(archive.create_object("object", "content".into()), expected);
        assert_unavailable(archive.list_directories(""), expected);

        let archive = start_server(|stream| {
            let fields =
                format!("<Message>Wrong.</Message><AWSAccessKeyId>{ACCESS_KEY}</AWSAccessKeyId>");
            write_response(
                stream,
                403,
                &format!("<Error><Code>SignatureDoesNotMatch</Code>{fields}</Error>"),
            );
        });
        assert_unavailable(archive.read_object("object"), "SignatureDoesNotMatch: Wrong.");
    });
}
