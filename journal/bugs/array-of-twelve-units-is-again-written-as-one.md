# An array of twelve units was again written as one

**Found by.** An independent tester of the fixes of the rules, a model.

**How it showed.** With 2x100 pairs at 15x, 2 of 80 arrays of twelve units of 800 bases lost 8.8 kb each. `e84266a0` had none wrong, and `4d8eec97` had 42.

**Cause.** A simpler rule for deep anchors refused a join only if the anchor's reads disagree. The few reads that leave an array of many units do not contest its extension.

**Fix.** An anchor of over three times the usual depth is again refused whatever its reads say. So the simpler rule was too simple.

**Test.** `the_unit_of_a_long_array_is_not_joined_to_its_flank_though_its_reads_agree` asks the rule itself. A port of the finder's script, with 240 arrays, passed without the fix too, and was dropped.

**Cost.** Contigs end at a few more anchors, as they did in `e84266a0`.
