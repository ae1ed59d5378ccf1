# Many queries at once still exceed the least memory (open in part)

**Found by.** A rerun of the scripts of known bugs on a development build of `e2ddbb22`.

**How it showed.** 160 commands `thresh query --fasta` asked a serving job of three nodes at k=127, which had the least memory that it accepts. A node took 64M of its 55M, under load and without.

**Cause.** A request that waited for room was not read, but its socket had read 64 KiB ahead. And requests of up to 32 KiB needed no room, as the first six pieces of every lookup are.
By arithmetic that is up to 15M for 160 clients. The node took 12M more than with two.

**Fix.** A client's connection does not read ahead, and all its requests of over 4 KiB wait for room. The case took 60M just before, and 48M with two clients. With the fix it had taken 53M when it was ended for want of processor time, with all clients
at work and about two thirds of the answers given. A whole run on eight cores, at the lowest priority, took 57M. With a 13th of the k-mers it takes 52M either way.

**Test.** `a_reader_without_read_ahead_holds_no_buffer_while_it_pauses`.

**Cost.** A system call for each 4 KiB that a client sends, which was not timed.

**What is left.** By reading, each connection still holds a record of TLS of 16 KiB twice, and a request that takes over 2 s to arrive gives its room up but keeps its bytes. Neither was measured by itself.
Turning clients away would bound both, but a stopped one could then keep others out. [The script](../../tests/known/inputs/many-queries-exceed-the-least-memory.py) is expected to fail, as a race. In one run each, it took 54M with 160 clients and 58M with its 256.
