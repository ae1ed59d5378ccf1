# A peer without its folder let a kept stream replace another sample's result

**Found by.** The developer of the record, a model, in 4 of 36 cases that combined the kinds of input, the losses of state and the commands.

**How it showed.** A job of `--peers` had kept a stream or a pipe. It was run with `--force --use-saved-pipes` into the OUT of another sample, which is refused whatever the options. But if the one host with that result had lost its folder, all exited with 0, and the result was replaced.

**Cause.** A node held the result in its OUT only against its own record. For files the team did so too, but not for streams.

**Fix.** Each peer tells the leader the streams and closings of the results that it names. The leader holds them against the job's, if that peer lacks the record, and the job has finished or has had another OUT.

**Test.** `so_it_does_those_of_a_stream_though_its_host_has_lost_its_folder`.

**Cost.** None.
