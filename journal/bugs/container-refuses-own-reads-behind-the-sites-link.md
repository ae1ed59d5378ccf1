# A container refused the user's reads behind the site's link

**Found by.** An independent tester of the fixes to joins and guards, a model.

**How it showed.** In a container that mapped only the user, their own reads were refused, since the path had a link of root's and they were not open to all. So was OUT. `4d8eec97` assembles them.

**Cause.** Root and colleagues look alike there, so [the guard](../one-guard-for-paths.md) trusted an unmapped owner only directly in `/`, `/dev`, `/proc` and `/home`.

**Fix.** A link does harm by choosing among the user's files. So one that looks like an administrator's is followed if its target names nothing of the user's: in `/cluster/scratch/ann/reads`, the user has typed `ann/reads`.
It may also end at a folder of theirs that has the link's own name, or that lies beside it, since its maker could have renamed that. It looks like an administrator's if it lacks the user's group, only the owner can write to its folder,
and no folder above is a group's. To trust all such links would let one in a colleague's home lead into the user's. A list of trusted links would be one more thing for every site to set.

**Test.** `a_container_follows_the_sites_links_but_none_that_hides_a_name_of_the_users`.

**Cost.** None in time.

**What is left.** Root makes `/a/b` in a folder with the mode 755, or a colleague with a group of their own does. Both show the owner and group 65534 on link and folder, and no system call tells more. The first must be followed, and the second not.
So the site's link to a private folder of another name is refused, with the real path. And a colleague's link to the site's disk is followed as far as the user spells out the rest.
Results are then as closed as what was read there, so that the colleague learns nothing: `results_are_as_closed_as_reads_behind_a_link_whose_maker_is_not_known`.
Nor does `--force` replace a result behind it, unless the receipt shows that this was made by the same path, or of files with the same names: `a_container_replaces_a_result_behind_such_a_link_only_if_it_was_made_by_that_path`.
Results of `reference` and of earlier releases do not say. They were refused at first, even by their own path, as an independent tester of mounts and links, a model, showed, and are now replaced.
To refuse every replacement there would refuse each forced run at such a site. A new result can still be written in a folder that the user did not mean.
[A script](../../tests/known/neighbours/container-takes-a-colleagues-link-for-the-sites.sh) is expected to fail.
