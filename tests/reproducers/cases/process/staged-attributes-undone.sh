# MUST NOT HARM: a rank changes attributes of staged files by calls other than chmod and utimensat.
# Rule: it finds them so after a drain, or the drain exits 1.
need setfacl
stage() { for f in xattr chgrp futimes lchmod acl; do echo x >$f; touch -d 2020-01-01 $f; done; }
. "$CASES/obey.bash"
cat >change <<'F'
python3 -c 'import os, ctypes
os.setxattr("xattr", "user.step", b"7")
c = ctypes.CDLL(None); c.lchmod(b"lchmod", 0o600); c.futimes(os.open("futimes", 0), None)'
chgrp 5 chgrp; setfacl -m u::r acl
F
cat >show <<'F'
stat -c '%n %a %g %Y' chgrp futimes lchmod acl; python3 -c 'import os; print(os.listxattr("xattr"))'
F
start -n 1 ./program
as 0 "sh ../change; sh ../show >../before"
drain 0
as 0 "sh ../show >../after"
finish
cmp -s before after || fail "undone: $(diff before after | grep '^[<>]')"
must_not_harm
