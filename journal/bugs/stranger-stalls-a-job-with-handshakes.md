# One stranger's handshakes made a job fail

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A process without the secret sent 30,000 ClientHellos a second, and a job of one second failed at its
pause limit (`files/stranger-stalls-a-job-with-handshakes`).

**Cause.** TLS has the server do a key exchange and sign before it sees the client's key. That ran on the threads of the
links, and each waiting handshake pushed out the oldest, whoever's that was.

**Fix.** A client's hello has a tag that follows from the secret. Without it the server sends an alert and hangs up,
before any of that work. The tag travels in the clear, so an eavesdropper can replay it, and gains only that work.

**Test.** `a_stranger_is_turned_away_before_the_key_exchange`. Without the fix the server sent its whole first flight.

**Cost.** The hello is 23 bytes longer.

**Independent check.** The reviewers' case holds. So does a flood of hellos that lack their last byte, and so stay
pending. On a busy machine the job took two to three times as long beside either.
