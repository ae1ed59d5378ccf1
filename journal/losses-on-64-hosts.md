# What a loss costs on 64 hosts, at its worst moments

**The question.** [One moment](sixteen-gigabases-again.md#the-64-hosts) has been timed. Which is the worst, and do the aims of 1.15, 1.2 and 1.45 hold there?
Recovery consists mostly of copying over a few hosts' links and of waiting for the slowest host, and processes on one machine have neither. The aims are set for 64 hosts, so fewer cannot say.
A second set of 64 asks the same of the code that saves the contigs and keeps the piles, and what that saving costs over a real network. It also times that code against `4f0f696`.

**The questions for 240 hosts.** [The changes to copying](what-240-hosts-wait-for.md) aim at send buffers that were small only in so large a team, and at its slowest hosts. What do they gain there?
And do the longer slices and the new recovery, which only large inputs reach, still give one checksum at 16 Gb when a host or a rack is lost?
The first set gave the times, but I deleted its reports by mistake. A second set repeats only the four runs that the checksum and the totals need. A smaller team would not show whether those of 240 were right.

**The answers so far.** One lost host of 64 was timed at [two more moments](what-a-new-team-repeats.md#the-script-and-single-losses), on a build before `92301212`. `pile`, the likeliest worst moment, was not.
Two hosts and a rack were not timed again, and the 240 hosts have not been run.
