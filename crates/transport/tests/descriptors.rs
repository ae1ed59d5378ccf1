//! Running out of descriptors. This test has a process to itself, since it lowers the process's limit.

use std::fs::File;
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use thresh_transport::{Endpoint, Secret, listen};

#[tokio::test]
async fn strangers_give_up_their_descriptors_to_a_member() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) }).unwrap();
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let _strangers: Vec<_> = (0..40).map(|_| TcpStream::connect(&address).unwrap()).collect();
    let mut hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    hoard.truncate(hoard.len() - 5);

    let endpoint = Endpoint::new(&Secret::from_bytes(b"job"));
    tokio::select! {
        biased;
        dialled = endpoint.dial(&address) => assert!(dialled.is_ok()),
        failure = endpoint.serve(listener, drop) => panic!("{failure:?}"),
    }
}
