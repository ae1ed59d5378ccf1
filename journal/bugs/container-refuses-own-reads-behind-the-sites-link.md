# A container refuses the user's reads behind the site's link (open)

**Found by.** An independent tester of the fixes to joins and guards, a model.

**How it showed.** In a container that mapped only the user, their own reads were refused, since the path had a link of root's and they were not open to all. `4d8eec97` assembles them.

**Cause.** Root and colleagues look alike there. `Link::is_trusted` trusts an unmapped owner only directly in `/`, `/dev`, `/proc` and `/home`.

**What was tried.** Nothing. It is the cost of [not following a colleague's link](../one-guard-for-paths.md). The user could name the links to trust.

**Test.** [The script](../../tests/known/neighbours/container-refuses-own-reads-behind-the-sites-link.sh) is expected to fail.
