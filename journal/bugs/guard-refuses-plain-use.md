# The guard of paths refused plain use, and trusted too much in a user namespace

An independent tester (a model) found these five in the first form of [the guard](../guarded-paths.md), before any release had it. None lost a file. The cases are in the group `dying`.

| How it showed | The cause | The fix | The case |
|---|---|---|---|
| The job's directory had the mode 700 on its first node and 755 on the spare. With the first node off, the job ended with 125 | The spare's own directory was judged as a replacement of the first node's | ferry takes the further rights from that directory, so the files are as private as they were | `spares-wider-directory-strands-results` |
| Root's link in a directory of mode 775 refused a drain, although the job did not use it | Root's group counted as other users, and the choice of a site followed a link that the store then refused | That group is trusted unless an ACL widens it, and an unused root behind an exposed link gets a site elsewhere | `unused-link-on-spare-bars-drain` |
| `chmod -R g+rwX` on the spare ended the job with 125 | The store had become writable for a group | A store that its owner cannot list is surely one of ferry's, and is accepted. For another mode the message names the cure | `chmod-of-project-strands-results` |
| With agents in a user namespace, the return followed a colleague's link | The owner of `/` was trusted, and there all other users have that number | Only `/` itself is trusted. The cost is that such agents follow no link of root's below it | `return-follows-link-in-user-namespace` |
| A root that was made again let in the group that its ACL had kept out | The mode's group bits were the ACL's mask, and the ACL was not set | The root gets its attributes too | `remade-root-loses-acl` |
