# A server that was down for 12 s, or that limited requests, ended a job or cost it sound hosts

**Found by.** Independent testers of URLs and of the connectors, both models.

**How it showed.** On a server that allowed 60 requests in a window, a job of 16 files exited with 75 before it began, at the same file each time. Peers that met an outage at their start waited for each other and never asked again. An outage of 13 s during a job cost it its first host, whose OUT then got no results.

**Cause.** A request was tried for about 8 s, without a look at `Retry-After`, and further tries were left to the job. But the first looks come before there is a job, and within one a failed request is a fault of its host. A server fails for all hosts.

**Fix.** One loop, in `url/retry.rs`, tries a request until the command's pause limit and obeys `Retry-After`. A server that has never answered gets 30 s, since its name may be misspelt. Peers go on probing such a one.
That alone still lost the first host: it was the only one with a request under way, and so held up the others for 10 s. The seconds of an outage now count as activity, up to the pause limit, so that a job still ends.
At first any failure counted so. An independent tester of the fix, a model, then cut one host off from the server, and the job idled for 124 s where it had taken 12. Now only an answer such as 503 counts. The same tester saw a failed look at a version reported as a change of the object. That message now has the failure.

**Test.** `a_job_waits_out_an_outage_at_its_start`, `an_outage_of_one_server_costs_no_host`, `waiting_counts_as_activity_only_if_the_server_has_said_that_it_is_busy` and `a_server_is_asked_again_when_it_has_said_and_its_bytes_count_as_progress`.

**Cost.** A wrong port is reported after 30 s, and no longer after 8. A host that alone gets such answers holds the job up for the pause limit. A server that gives no answer for over 10 s still looks like a host that hangs or is cut off.
