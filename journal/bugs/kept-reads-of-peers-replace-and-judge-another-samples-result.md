# Saved reads replace or judge another sample's result

**Found by.** Independent testers of the operator's tools and of faults at sites, both models.

**How it showed.** One peer had the receipt, and another had lost the file, so neither objected. And an interrupted command whose file was gone replaced a result that another sample had made since (`leftover-state-replaces-a-later-samples-result`).

**Cause.** Each node doubted only the inputs that it named itself. And being the same command outranked any receipt.

**Fix.** A node whose receipt speaks against the saved reads ends the job once the team finds that no host has a file. The record notes the results that its command found, and only those are outranked.

**Test.** `a_result_on_one_host_keeps_out_the_kept_reads_of_a_file_that_another_has_lost`, `an_interrupted_command_whose_file_is_gone_replaces_only_the_result_that_it_had_given_up`.

**Cost.** None.
