# A woken node answers after the stop

**Open.** `one_of_two_nodes_that_has_missed_the_stop_does_not_serve_on_alone` failed once at `4c4b665a`, under heavy load. The test is unchanged, and usually passes.

Node 1 was paused just after the job had published. Node 0 went on, was stopped and exited. Node 1 woke, founded a group of its own, and paused the job 1.2 s later, as it should. But a client got the directory of the table from it.

The cause is inferred from the code: `Lookups::directory` answers whenever the node has a query index, and nothing there asks whether the job is paused. Probably the node was frozen before it had made its index, and made that on waking.
Its counts would be exact, but no host should answer after a `stop`. No fix has been tried.
