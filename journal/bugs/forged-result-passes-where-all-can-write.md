# A forged result passed the check where all can write

**Found by.** An independent tester of secrets, permissions and shared folders, a model, by reading.

**How it showed.** In a model of a mount with the fixed mode 777, a colleague replaced the contigs and their checksum in the receipt. `check` exited with 0.

**Cause.** A file counts as the user's own if it looks like one that they make now, and there all files do.

**First fix.** `check` refused every receipt that others could write to. So it refused sound results too, and the example script for Slurm failed after its job had succeeded.

**Fix.** On such a mount, the publisher signs the receipt and the SHA-256 of each file with an HMAC. The key is in the user's home. To sign the receipt alone would not do, since five flipped bytes keep a CRC.
The job's own secret could not be the key, since it goes with the state. A list of digests in the home would grow for ever.

**Test.** `where_all_can_write_the_check_tells_a_sound_result_from_a_forged_one`, and `the_check_vouches_for_no_result_that_all_can_write_to` for a result without a signature.

**Cost.** There, the job and `check` each read the result once more. Without a private home that both see, `check` still refuses it, since nothing then tells it from a forged one.
The digests are taken of the finished drafts, so a change to a draft that keeps its CRC is signed too.

**The secret.** On a mount that only the user can reach, but whose fixed modes look open, the secret in the state folder was refused, as it is by `4d8eec97`. It is now judged by who can reach it:
`the_secret_may_have_any_mode_on_a_mount_that_others_cannot_reach`.
