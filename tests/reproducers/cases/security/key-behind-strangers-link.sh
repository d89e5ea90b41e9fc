# NO DRAIN: another user has put a link in the key's place, to a private file of root's whose contents he knows.
# Rule: root's agent refuses to start. In a control run that file has mode 644.
. "$CASES/others.bash"
chmod 1777 $PUBLIC
(umask 077; echo a default setting that everybody knows >/mnt/settings)
control && chmod 644 /mnt/settings
"${STRANGER[@]}" sh -c "mkdir $PUBLIC/ferry; ln -s /mnt/settings $PUBLIC/ferry/key"
FERRY_HOME=$PUBLIC/ferry "$FERRY" agent --listen 127.0.0.1:7600 --background 2>"$ERR" &&
  fail "the agent took its key through the other user's link"
grep -q "key file" "$ERR" || fail "set-up: $(complaint)"
ok
