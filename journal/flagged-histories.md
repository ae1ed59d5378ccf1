# Seven flagged histories

[The checker of histories](../tests/checkers/README.md) flagged seven records of `4d8eec97` that had no script. Each was read, and its seed was run again on `e84266a0`.
A seed fixes the faults but not their timing, so a pass shows little by itself.

| Seed | What was flagged | Cause | On `e84266a0` |
|---|---|---|---|
| 615 | Exit 1 for a sound command | An I/O error of the state disk at a node's start was not taken for a passing one | Passed |
| 1017, 1661 | A client with the right reads of a closed stream was refused | Another client had closed it, and the job could not read the list of its batches. In 1661 two of three disks had been lost. In 1017 the job had grown, and that cause is only likely | 1017 passed. 1661 met a new bug: a host's second node took the first one's folder for a stranded one |
| 1461, 700013 | A serving job failed, though most hosts lived | Hosts that were back from a cut still stood by, and so were not of the team when most of that was lost. In 700013 the team was five of seven hosts, and three were killed 2.5 s after the other two had returned | 1461 passed, and 700013 failed again |
| 700049 | A job waited for a pipe that had been compared | The node had compared it before the leader began to wait, and [did not say so again](bugs/job-waits-for-a-pipe-that-has-been-compared.md) | Passed |
| 700088 | A job did not go on though all was mended | Two disks were lost at once, with both copies of a pipe's batches. The job rightly asked for that pipe again, which the checker's user did not know how to give | Passed, once the user does |

## What the checker has learned

| Change | Why | What keeps it from hiding a bug |
|---|---|---|
| After wild faults, the user restarts a node with its pipe | The job says that batches of that pipe are on no live node | That is done only once the disks of two hosts have lost synced data |
| After wild faults, the user gives `--gone` | Replacements of most hosts at new addresses now need it | It is given only if every rank that the job names was really replaced. The demand for two racks is not waived |
| In a mild schedule, the only host of a second rack comes back, if a stream may be open | The job now waits for it | Wild schedules still lose it. The judge has lost its excuse for batches that are acknowledged in one rack |
