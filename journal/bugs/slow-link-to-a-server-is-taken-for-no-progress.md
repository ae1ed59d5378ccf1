# A slow link to the server was taken for no progress

**Found by.** An independent tester of URLs, a model.

**How it showed.** Eight threads that shared 1 MB a second failed a job with a pause limit of 10 s, while bytes arrived all the time.

**Cause.** Progress was noted only once a slice had been parsed, and all slices share the link and end together.

**Fix.** The bytes that a process receives from servers are part of the activity in its heartbeats.

**Test.** `a_server_is_asked_again_when_it_has_said_and_its_bytes_count_as_progress`, for the counter. The whole job was run only by the tester's script.

**Cost.** One atomic addition for each read of a socket.
