# A replayed hello could force any number of handshakes

**Found by.** Its author, a model, who left it open in [an earlier fix](stranger-stalls-a-job-with-handshakes.md).

**How it showed.** A node did a key exchange and signed for each copy of a hello that somebody had overheard.

**Cause.** The tag in the hello was the same for all connections.

**Fix.** A hello has a second tag, a signed random number, which is spent unless its handshake succeeds. A time in the tag would have needed clocks that agree.
Hellos with the first tag alone may fail a thousand times. To refuse them all would tell the node of another build that its secret is wrong.

**Test.** `a_hello_that_is_replayed_gets_one_key_exchange_at_most`.

**Cost.** The hello is 41 bytes longer. A node remembers each handshake that has failed with a sound tag.
