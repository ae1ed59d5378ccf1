# Parity in each record

**The problem.** One flipped bit and the loss of the other copy's host [lost an acknowledged batch](bugs/rotten-copy-and-one-crash-lose-an-acknowledged-batch.md).
One bad sector in a header [stopped a resumed job](bugs/one-bad-sector-in-a-header-stops-a-resumed-job.md), since it might hide a binding.

**The choice.** Every record ends with one strip of parity: 4 KiB, or a 128th of a larger body. Two more headers around it give the length of the body, so a record is found again if its own header is lost.
Mending tries each strip until the checksum fits. A mended batch is written afresh, and the log says so.

| Other option | Why not |
|---|---|
| Patrol more often | Any interval leaves a window, and a pass over a terabyte takes hours |
| A checksum for each sector, to find the bad one | It needs a table that can rot too. With at most 128 strips, trying each is enough |
| Reed-Solomon | It would mend two stretches for twice the room. A second strip only moves the limit, as a third copy does |
| Each binding in two files | It costs a second sync for each acknowledgement, and does nothing for batches |
| Parity only for streams | A bad header of a file's batch would still hide what lies behind it |

**A wrong first design.** With plain exclusive or, the parity of a record under 4 KiB is a copy of it. A search for the next header would take that copy for a record, and skip real ones behind it. So the parity is inverted.

**Cost.** Saved batches take 0.8% more room, or 4 KiB each if they are small. And each group of bindings takes 4 KiB on each member. A record takes one more write. One that cannot be mended is hashed up to 128 times before it is given up.

**Format.** Two new flags. Segments of the earlier releases open unchanged, and have no parity.

**Test.** `every_record_outlives_any_one_sector` overwrites and refuses each sector of a segment in turn. The simulator's disks have no sectors and so no parity, which would dwarf its batches and mend the few bits by which it ruins one.
The harness of real processes now flips each bit a sector further on too, so that its damage is as final as it was.
Two tests of the room on a disk [had tiny batches](bugs/plan-leaves-out-the-parity.md).
