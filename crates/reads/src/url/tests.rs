//! These use a small server on loopback. `scripts/test-urls` has real ones.

#[path = "../../../../tests/server.rs"]
mod server;

use std::io::{ErrorKind, Write};
use std::path::Path;

use parking_lot::Mutex;

use self::server::{Fault, Served, serve};
use super::*;
use crate::{Batch, InputError, Lane, Object, Stamp};

fn fasta(seed: u64, records: usize) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut record = |_| {
        b">r\n".iter().copied().chain((0..200).map(|_| b"ACGT"[random.usize(..4)])).chain([b'\n']).collect::<Vec<_>>()
    };
    (0..records).flat_map(&mut record).collect()
}

fn digests(path: &Path, threads: usize) -> Result<Vec<(u64, u64)>, InputError> {
    let all = Mutex::new(Vec::new());
    crate::for_each_batch(path, 2 << 20, threads, |ordinal, batch: Batch| {
        all.lock().push((ordinal, batch.digest()));
        Ok::<_, InputError>(())
    })?;
    all.lock().sort_unstable();
    Ok(all.into_inner())
}

#[test]
fn an_object_gives_the_batches_of_its_file_and_is_fetched_about_once_in_few_requests() {
    let text = fasta(1, 80_000);
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::new(2));
    gzip.write_all(&text).unwrap();
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(&text).unwrap();
    let expected = digests(file.path(), 1).unwrap();
    let frames = text.chunks(1 << 19).flat_map(|piece| zstd::encode_all(piece, 1).unwrap()).collect();
    for content in [gzip.finish().unwrap(), frames, text] {
        for threads in [1, 4] {
            let (url, served) = serve(content.clone(), "reads");
            assert_eq!(digests(url.as_ref(), threads).unwrap(), expected);
            let Served { sent_bytes, requests, .. } = &*served.lock();
            let is_cheap = *sent_bytes < content.len() * 13 / 10 + (1 << 20) && requests.len() < 40;
            assert!(is_cheap, "{sent_bytes} bytes for {}, in {} requests", content.len(), requests.len());
        }
    }
    assert_eq!(digests(serve(Vec::new(), "empty").0.as_ref(), 1).unwrap().len(), 1);
}

#[test]
fn an_object_whose_range_is_refused_does_not_pass_as_an_empty_one() {
    let (url, served) = serve(fasta(6, 10), "reads");
    served.lock().faults = vec![Some(Fault::Status(416)); 10];
    assert!(digests(url.as_ref(), 1).unwrap_err().to_string().contains("ranges"));
}

#[test]
fn a_change_in_the_midst_of_the_last_reply_is_noticed() {
    let (url, served) = serve(fasta(7, 10), "reads");
    let (object, stamp) = (Object::open(url.as_ref()).unwrap(), Stamp::of(url.as_ref()).unwrap());
    object.read_exact_at(&mut vec![0; object.size() as usize], 0).unwrap();
    served.lock().tag = 1;
    assert_ne!(Stamp::of(url.as_ref()).unwrap(), stamp);
    assert!(object.read_at(&mut [0], object.size()).unwrap_err().to_string().contains("has changed"));
}

#[test]
fn a_server_is_asked_again_when_it_has_said_and_its_bytes_count_as_progress() {
    let ((url, served), began, before) = (serve(fasta(8, 10), "reads"), std::time::Instant::now(), activity());
    served.lock().faults.push(Some(Fault::Limits(2)));
    let object = Object::open(url.as_ref()).unwrap();
    assert!(began.elapsed().as_secs() >= 2);
    object.read_exact_at(&mut [0], 0).unwrap();
    assert!(activity() >= before + object.size());
}

#[test]
fn reads_anywhere_get_the_right_bytes_through_faults_that_pass() {
    use Fault::{CutsReply, HangsUp, ShortensRange, Status};
    let (content, mut random) = (fasta(2, 10_000), fastrand::Rng::with_seed(1));
    let (url, served) = serve(content.clone(), "reads");
    let (object, mut offset) = (Object::open(url.as_ref()).unwrap(), 0);
    let faults = [CutsReply, HangsUp, ShortensRange, Status(503), Status(429)];
    served.lock().faults =
        (0..2000).map(|turn| faults.get(random.usize(..8)).copied().filter(|_| turn % 3 == 0)).collect();
    for _ in 0..300 {
        offset = if random.bool() { offset % content.len() } else { random.usize(..content.len()) };
        let most = if random.bool() { 100 } else { 300_000 };
        let range = offset..content.len().min(offset + random.usize(1..most));
        match random.u8(..4) {
            0 => object.announce(offset as u64..offset as u64 + random.u64(1..500_000)),
            1 => object.prefetch(offset as u64..offset as u64 + random.u64(1..500_000)),
            _ => {}
        }
        let mut found = vec![0; range.len()];
        object.read_exact_at(&mut found, offset as u64).unwrap();
        assert!(found == content[range.clone()], "{range:?}");
        offset = range.end;
    }
}

#[test]
fn a_server_that_gives_other_bytes_than_were_asked_for_is_refused() {
    for (fault, words) in
        [(Fault::IgnoresRange, "ranges"), (Fault::ShiftsRange, "ranges"), (Fault::HasNoTag, "show a change")]
    {
        for sound_replies in 0..4 {
            let (url, served) = serve(fasta(3, 20_000), "reads");
            served.lock().faults = [vec![Some(fault); 100], vec![None; sound_replies]].concat();
            let error = digests(url.as_ref(), 1).unwrap_err();
            assert!(error.to_string().contains(words) && !error.is_bad_content(), "{error}");
        }
    }
}

#[test]
fn an_object_that_changes_gives_no_byte_of_its_new_version_and_never_gets_its_old_stamp_back() {
    let (url, served) = serve(fasta(4, 10_000), "reads");
    let mut stamps = Vec::new();
    for tag in [1, 0] {
        let object = Object::open(url.as_ref()).unwrap();
        stamps.push(Stamp::of(url.as_ref()).unwrap());
        served.lock().tag = tag;
        assert!(object.read_exact_at(&mut [0; 10], 0).unwrap_err().to_string().contains("has changed"));
    }
    stamps.push(Stamp::of(url.as_ref()).unwrap());
    assert!(stamps[0] != stamps[1] && stamps[0] != stamps[2]);
}

#[test]
fn only_the_server_sees_a_query_and_an_object_that_it_refuses_is_gone() {
    for (tail, status, kind) in [
        ("a", 404, ErrorKind::NotFound),
        ("a?secret", 404, ErrorKind::NotFound),
        ("a?secret", 403, ErrorKind::PermissionDenied),
    ] {
        let (url, served) = serve(fasta(5, 10), tail);
        served.lock().faults.push(Some(Fault::Status(status)));
        let error = Stamp::of(name_of_url(&url).as_ref()).unwrap_err();
        assert!(error.kind() == kind && !error.to_string().contains("secret"), "{error}");
        assert_eq!(served.lock().requests, [format!("GET /{tail} HTTP/1.1")]);
        served.lock().faults.push(Some(Fault::Status(status)));
        assert_eq!(crate::look_at(name_of_url(&url).as_ref()).unwrap_err().kind(), ErrorKind::NotFound);
    }
    let error =
        Lane::Single(name_of_url("http://127.0.0.1:1/a b?secret")).open(1, std::time::Duration::ZERO).err().unwrap();
    assert!(!format!("{error} {error:?}").contains("secret"));
}

#[test]
fn a_thread_keeps_only_its_latest_replies_open() {
    let (url, served) = serve(vec![b'A'; 4 << 20], "reads");
    let object = Object::open(url.as_ref()).unwrap();
    let requests_for = |offset: u64| {
        let before = served.lock().requests.len();
        object.read_exact_at(&mut vec![0; 64 << 10], offset).unwrap();
        served.lock().requests.len() - before
    };
    for start in [1 << 20, 2 << 20, 3 << 20] {
        object.announce(start..start + (1 << 20));
        assert_eq!(requests_for(start), 1);
    }
    assert_eq!([3 << 20, 2 << 20, 1 << 20].map(|start| requests_for(start + (64 << 10))), [0, 0, 1]);
}

#[test]
fn waiting_counts_as_activity_only_if_the_server_has_said_that_it_is_busy() {
    for (fault, counts) in [(Fault::HangsUp, false), (Fault::Status(503), true)] {
        let (url, served) = serve(fasta(9, 10), "reads");
        let object = Object::open(url.as_ref()).unwrap();
        served.lock().faults = vec![Some(fault); 7];
        let reader = std::thread::spawn(move || object.read_exact_at(&mut [0], 0).unwrap());
        let mut has_counted = false;
        while !reader.is_finished() {
            has_counted |= retry::is_busy(&url);
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        assert_eq!(has_counted, counts);
    }
}
