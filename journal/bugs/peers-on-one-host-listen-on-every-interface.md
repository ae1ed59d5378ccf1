# Peers on one host listened on every interface

**Found by.** An independent tester of secrets, permissions and shared folders, a model.

**How it showed.** All `--peers` had a name for 127.0.0.1, and the nodes listened on 0.0.0.0. They still demanded the secret.

**Cause.** Any name but `localhost` meant all interfaces.

**Fix.** If the names of all peers stand for loopback alone, a node listens there. Its own name is not enough: Debian gives that 127.0.1.1, though other hosts reach it by that name.

**Test.** `peers_whose_names_all_mean_loopback_listen_only_there`.

**Cost.** A client on another host no longer reaches such a job. List the peers by an address of the network for that.
