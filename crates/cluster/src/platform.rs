//! The network, the disk and the threads that a node runs on.
//!
//! They are traits so that tests can replace them: the simulator with its own, and the fault tests with ones that fail.

use std::fs;
use std::io::{
    self,
    ErrorKind::{AddrNotAvailable, HostUnreachable, NetworkUnreachable},
};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use thresh_exchange::Scheduler;
use thresh_files::NodeFiles;
use thresh_reads::{Stamp, Stamper};
use thresh_transport::{Endpoint, Stream};
use tokio::runtime::Handle;

use crate::cores::CoreTimes;
use crate::protocol::messages::Phase;
use crate::spec::host_part;

/// A file is written back in pieces that take about this long, within these bounds on their size.
const PIECE_TIME: Duration = Duration::from_secs(1);
const LEAST_PIECE_BYTES: u64 = 16 << 10;
const MOST_PIECE_BYTES: u64 = 64 << 20;

/// Makes connections. Incoming ones are handed to [`crate::Node::accept`].
pub trait Network: Send + Sync {
    /// Connects to `host:port`. The error `ConnectionRefused` means that no process listens there.
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;
    /// The bytes that have been sent so far, over outgoing and incoming connections alike, if they are counted.
    fn sent_bytes(&self) -> u64 {
        0
    }
    /// Whether `host:port` may be an address of this machine. It blocks.
    fn may_be_local(&self, _address: &str) -> bool {
        true
    }
    /// The IP address from which this machine reaches the first of these addresses that is not on loopback.
    fn ip_towards(&self, _addresses: Vec<String>) -> BoxFuture<'_, Option<IpAddr>> {
        Box::pin(async { None })
    }
}

/// A node's folder. All calls block, and nothing survives a loss of power until it has been synced.
pub trait Disk: Send + Sync {
    /// Returns the names of its files.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens a file, which is made if it is not there.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Replaces `to` in one step.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Deletes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the creating, renaming and deleting of files durable.
    fn sync(&self) -> io::Result<()>;
    /// Writes again whatever has been deleted of the notes by which a later process finds the folder, and gives whether
    /// any had.
    fn restore_notes(&self) -> io::Result<bool> {
        Ok(false)
    }
    /// Leaves all files to the job with this id, in a folder of its own, and goes on in an empty one. Files that are open
    /// stay so. Gives `false` if this disk keeps nothing for other jobs.
    fn begin_anew(&self, _other_job: u64) -> io::Result<bool> {
        Ok(false)
    }
    /// Is told that it knows of all that has been acknowledged so far, and that the team of this epoch may acknowledge more
    /// once at least so many `hosts` have been told that.
    fn note_team(&self, _epoch: u64, _hosts: usize) {}
}

/// A file on a [`Disk`].
pub trait File: Send + Sync {
    /// Returns its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Cuts it to a length.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Fills the buffer, or fails.
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    /// Writes all of the bytes, or fails.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Does most of the work of a sync, in steps. If that takes long, it calls `on_progress` every few seconds. A failure
    /// counts as that of the sync, which may not report it again.
    fn write_back(&self, _on_progress: &dyn Fn()) -> io::Result<()> {
        Ok(())
    }
    /// Makes the content durable. It fails if the file has been deleted, since that would not outlive the process.
    fn sync(&self) -> io::Result<()>;
    /// Whether the file has lost its name. It can be read only until this process ends.
    fn is_deleted(&self) -> bool {
        false
    }
    /// Whether it lies outside the node's folder, and may not last as long. What only it holds is then saved in the folder.
    fn is_outside(&self) -> bool {
        false
    }
    /// Drops the file from the page cache. After a failed sync, the cache may hold data that the disk does not.
    fn uncache(&self) {}
    /// Whether it is stored in sectors, each of which may be lost as a whole. Only then do its records get parity.
    fn has_sectors(&self) -> bool {
        true
    }
}

/// Is told of each step of a node's work, and may block to hold the node up. That is how tests aim a fault at a phase.
pub trait Observer: Send + Sync {
    /// The program begins a phase.
    fn enter(&self, _epoch: u64, _k: usize, _phase: Phase) {}
    /// It has done one more unit of that phase's work.
    fn advance(&self) {}
    /// It has read a batch of so many bytes from a file.
    fn note_batch(&self, _bytes: usize) {}
}

impl Observer for () {}

/// All that a node uses of its machine.
#[derive(Clone)]
pub struct Platform {
    /// Makes connections to other nodes.
    pub network: Arc<dyn Network>,
    /// The node's own folder.
    pub disk: Arc<dyn Disk>,
    /// Runs work that blocks.
    pub scheduler: Arc<dyn Scheduler>,
    /// Is told of the node's progress.
    pub observer: Arc<dyn Observer>,
    /// Tells the versions of an input file apart.
    pub stamper: Stamper,
    /// Tells how the cores have spent their time.
    pub core_times: fn() -> Option<CoreTimes>,
    /// See [`thresh_exchange::Setup::link_readers`].
    pub link_readers: Option<Handle>,
}

impl Platform {
    /// Makes a platform without an observer.
    pub fn new(network: Arc<dyn Network>, disk: Arc<dyn Disk>, scheduler: Arc<dyn Scheduler>) -> Self {
        let (stamper, core_times) = (Stamp::of, CoreTimes::read);
        Self { network, disk, scheduler, observer: Arc::new(()), stamper, core_times, link_readers: None }
    }
}

impl Network for Endpoint {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(Endpoint::dial(self, address))
    }

    fn sent_bytes(&self) -> u64 {
        Endpoint::sent_bytes(self)
    }

    fn may_be_local(&self, address: &str) -> bool {
        let Ok(mut found) = format!("{}:9", host_part(address)).to_socket_addrs() else { return true };
        found.any(|address| is_local(address).unwrap_or(true))
    }

    fn ip_towards(&self, addresses: Vec<String>) -> BoxFuture<'_, Option<IpAddr>> {
        let find = move || addresses.iter().find_map(|address| source_towards(address));
        Box::pin(async { tokio::task::spawn_blocking(find).await.ok()? })
    }
}

/// To connect such a socket sends nothing.
fn source_towards(address: &str) -> Option<IpAddr> {
    let target = address.to_socket_addrs().ok()?.filter(|it| !it.ip().is_loopback()).min()?;
    let any: IpAddr = if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    Some(socket.connect(target).and_then(|()| socket.local_addr()).ok()?.ip())
}

/// A machine may let its programs bind any address, so this asks its routes. To connect such a socket sends nothing.
fn is_local(address: SocketAddr) -> io::Result<bool> {
    // IPv4 has no route from a foreign address. IPv6 may have one, but chooses an own address as the source for itself.
    let source = if address.is_ipv4() { address.ip() } else { Ipv6Addr::UNSPECIFIED.into() };
    let routed =
        UdpSocket::bind((source, 0)).and_then(|socket| socket.connect(address).and_then(|()| socket.local_addr()));
    match routed {
        Err(error) if matches!(error.kind(), AddrNotAvailable | NetworkUnreachable | HostUnreachable) => Ok(false),
        routed => Ok(routed?.ip() == address.ip()),
    }
}

impl Disk for NodeFiles {
    fn list(&self) -> io::Result<Vec<String>> {
        NodeFiles::list(self)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(NamedFile { file: NodeFiles::open(self, name)?, is_name_gone: self.watch_name(name) }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        NodeFiles::rename(self, from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        NodeFiles::remove(self, name)
    }

    fn sync(&self) -> io::Result<()> {
        NodeFiles::sync(self)
    }

    fn restore_notes(&self) -> io::Result<bool> {
        NodeFiles::restore_notes(self)
    }
}

/// Makes a real folder into a node's disk.
#[cfg(test)]
pub(crate) fn disk_in(folder: &std::path::Path) -> Arc<dyn Disk> {
    fs::set_permissions(folder, std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap();
    let folder = thresh_files::MarkedFolder::at(folder.to_owned());
    folder.create(thresh_files::Mark { build: 0, job: 0 }).unwrap();
    Arc::new(folder.open().unwrap())
}

/// The same as a platform without a network.
#[cfg(test)]
pub(crate) fn platform_in(folder: &std::path::Path) -> Platform {
    struct NoNetwork;

    impl Network for NoNetwork {
        fn dial<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
            unreachable!("a store makes no calls")
        }
    }

    Platform::new(Arc::new(NoNetwork), disk_in(folder), Arc::new(thresh_exchange::Threads))
}

/// Whether the calling test runs in a network namespace of its own. If not, this runs the test of that name in one, after a shell
/// command that sets it up, provided that this user may make one.
#[cfg(test)]
pub(crate) fn is_in_own_network(test: &str, setup: &str) -> bool {
    const INSIDE: &str = "THRESH_IN_NAMESPACE";
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let script = format!("{setup} && echo ready && exec \"$0\" {test}");
    let mut unshare = std::process::Command::new("unshare");
    unshare.args(["--net", "sh", "-c", &script]).arg(std::env::current_exe().unwrap()).env(INSIDE, "1");
    match unshare.output().ok().filter(|it| String::from_utf8_lossy(&it.stdout).contains("ready")) {
        Some(output) => assert!(output.status.success(), "{output:?}"),
        None => crate::skipping::skip_for_want_of("root, unshare, ip and nft"),
    }
    false
}

/// A file in a node's folder. NFS renames one that is deleted while it is open, and a cleaner may only move it, so its count
/// of links does not always tell.
struct NamedFile<F> {
    file: fs::File,
    is_name_gone: F,
}

impl<F: Fn() -> bool + Send + Sync> File for NamedFile<F> {
    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.truncate(size)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        File::read_at(&self.file, offset, bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        File::write_at(&self.file, offset, bytes)
    }

    fn write_back(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        self.file.write_back(on_progress)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        let complaint = "a file in the state folder has been deleted; keep cleaners away from that folder";
        if self.is_deleted() { Err(io::Error::other(complaint)) } else { Ok(()) }
    }

    fn is_deleted(&self) -> bool {
        self.file.metadata().is_ok_and(|it| it.nlink() == 0) || (self.is_name_gone)()
    }

    fn uncache(&self) {
        self.file.uncache();
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        NodeFiles::truncate(self, size)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    #[cfg(target_os = "linux")]
    fn write_back(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE};
        let flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
        let (size, mut offset, mut piece, mut shown) = (self.size()?, 0, LEAST_PIECE_BYTES, Instant::now());
        while offset + piece < size {
            let began = Instant::now();
            // SAFETY: the call takes no pointer.
            if unsafe { libc::sync_file_range(self.as_raw_fd(), offset as _, piece as _, flags) } != 0 {
                let error = io::Error::last_os_error();
                let is_unsupported =
                    [libc::ENOSYS, libc::EINVAL, libc::ESPIPE, libc::EOPNOTSUPP, libc::EPERM, libc::EINTR];
                return if is_unsupported.map(Some).contains(&error.raw_os_error()) { Ok(()) } else { Err(error) };
            }
            if shown.elapsed() >= PIECE_TIME {
                on_progress();
                shown = Instant::now();
            }
            offset += piece;
            let growth = PIECE_TIME.div_duration_f64(began.elapsed()).min(8.0);
            piece = ((piece as f64 * growth) as u64).clamp(LEAST_PIECE_BYTES, MOST_PIECE_BYTES);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self) {
        // The call is only advice to the kernel, and the sync's own failure is what gets reported.
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn endpoint() -> Endpoint {
        let folder = tempfile::tempdir().unwrap();
        Endpoint::new(&thresh_transport::Secret::load_or_create(&folder.path().join("secret")).unwrap())
    }

    #[test]
    fn a_file_that_nfs_has_renamed_counts_as_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let file = disk_in(folder.path()).open("manifest-0").unwrap();
        file.sync().unwrap();
        fs::rename(folder.path().join("manifest-0"), folder.path().join(".nfs0001")).unwrap();
        assert!(file.is_deleted() && file.sync().is_err());
    }

    /// The last address is reserved for documentation. Nothing is sent to it.
    #[test]
    fn only_this_machines_addresses_may_be_local() {
        let endpoint = endpoint();
        let addresses = ["127.0.0.1:7000", "127.0.0.2:7000", "203.0.113.77:7000"];
        assert_eq!(addresses.map(|address| endpoint.may_be_local(address)), [true, true, false]);
    }

    #[test]
    fn a_machine_that_may_bind_any_address_still_knows_its_own() {
        const SETUP: &str = "ip link set lo up && ip link add type veth && ip link set veth0 up && ip link set veth1 up \
            && ip addr add 10.0.0.1/24 dev veth0 && ip addr add 10.0.0.2/24 dev veth0 \
            && ip addr add fd00::1/64 dev veth0 nodad && echo 1 | tee /proc/sys/net/ipv[46]/ip_nonlocal_bind";
        if is_in_own_network("a_machine_that_may_bind", SETUP) {
            let endpoint = endpoint();
            let hosts = ["10.0.0.1", "10.0.0.2", "[fd00::1]", "10.0.0.3", "[fd00::3]"];
            let found = hosts.map(|host| endpoint.may_be_local(&format!("{host}:7000")));
            assert_eq!(found, [true, true, true, false, false]);
        }
    }
}
