# A client with the right reads was refused for a closing that it had not seen

**Found by.** The checker of recorded histories, in seed 1661.

**How it showed.** Another client closed the stream, and the job then lost the list of its batches. The first was told that the job "cannot read the list", and passed when it was run again.

**Cause.** It compared its reads with the closing that it had seen at its start, which was none.

**Fix.** It asks the job for the closing.

**Test.** `a_client_whose_stream_another_has_closed_meanwhile_needs_no_list_either` fails without the fix.

**Cost.** None.
