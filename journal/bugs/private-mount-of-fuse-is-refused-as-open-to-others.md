# A private mount of FUSE was refused as open to others

**Found by.** An independent tester of the fixes to joins and guards, a model, by reading.

**How it showed.** On `bindfs --no-allow-other` with fixed modes, which is how rclone mounts a bucket, a job was refused since others could read its reads. `4d8eec97` had no such refusal.

**Cause.** Only modes and access lists were asked. The system keeps all other users out of such a mount, whatever those show.

**Fix.** The mount's options are asked too, for the saved reads and for `check`.

**Test.** `a_mount_of_fuse_admits_one_user_unless_it_allows_others` has the rule. The real mount was tried by hand.

**Cost.** None.
