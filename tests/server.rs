//! A server of ranges on loopback, which misbehaves on demand. The tests of several crates include this file.

#![allow(dead_code, reason = "each crate uses some of the faults")]

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    Status(u16),
    /// It answers 429, and asks for a pause of so many seconds.
    Limits(u64),
    CutsReply,
    HangsUp,
    IgnoresRange,
    ShiftsRange,
    ShortensRange,
    HasNoTag,
}

#[derive(Default)]
pub struct Served {
    pub content: Arc<Vec<u8>>,
    pub tag: u64,
    /// What is done with the next requests, from the last to the first.
    pub faults: Vec<Option<Fault>>,
    pub sent_bytes: usize,
    pub requests: Vec<String>,
}

/// Gives a URL that ends in `tail`.
pub fn serve(content: Vec<u8>, tail: &str) -> (String, Arc<Mutex<Served>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let served = Arc::new(Mutex::new(Served { content: content.into(), ..Served::default() }));
    let (url, shared) = (format!("http://{}/{tail}", listener.local_addr().unwrap()), served.clone());
    std::thread::spawn(move || {
        for (stream, served) in listener.incoming().flatten().zip(std::iter::repeat(shared)) {
            std::thread::spawn(move || while answer(&stream, &served).is_some() {});
        }
    });
    (url, served)
}

fn answer(mut stream: &TcpStream, served: &Mutex<Served>) -> Option<()> {
    let lines = Vec::from_iter(BufReader::new(stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
    let (first, last) = lines.iter().find_map(|it| it.strip_prefix("range: bytes="))?.split_once('-')?;
    let mut state = served.lock();
    let (content, fault) = (state.content.clone(), state.faults.pop().flatten());
    let (start, end) = (first.parse::<usize>().ok()?, content.len().min(last.parse::<usize>().ok()? + 1));
    let (status, range) = match fault {
        Some(Fault::HangsUp) => return None,
        Some(Fault::Status(status)) => (status, 0..0),
        Some(Fault::Limits(_)) => (429, 0..0),
        Some(Fault::IgnoresRange) => (200, 0..content.len()),
        Some(Fault::ShiftsRange) => (206, start + 1..end),
        Some(Fault::ShortensRange) => (206, start..start.midpoint(end)),
        _ if start >= end => (416, 0..0),
        _ => (206, start..end),
    };
    let tag = if fault == Some(Fault::HasNoTag) { String::new() } else { format!("etag: \"{}\"\r\n", state.tag) };
    let tag = if let Some(Fault::Limits(seconds)) = fault { format!("retry-after: {seconds}\r\n") } else { tag };
    let place = format!("content-range: bytes {}-{}/{}", range.start, range.end.saturating_sub(1), content.len());
    let head = format!("HTTP/1.1 {status} X\r\n{tag}{place}\r\ncontent-length: {}\r\n\r\n", range.len());
    let body = &content[range.clone()][..range.len() / if fault == Some(Fault::CutsReply) { 2 } else { 1 }];
    state.sent_bytes += body.len();
    state.requests.push(lines[0].clone());
    drop(state);
    stream.write_all(&[head.as_bytes(), body].concat()).ok().filter(|()| body.len() == range.len())
}
