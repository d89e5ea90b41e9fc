# ferry 0.2.0 is installed, and `upgrade` puts this build in its place. OLD_FERRY names the program in a build of commit d5b70119.
[[ -x ${OLD_FERRY:-} ]] || skip "needs OLD_FERRY, a build of ferry 0.2.0"
AS_USER=0
. "$CASES/store.bash"
NEW_FERRY=$FERRY FERRY=$TOP/opt/bin/ferry
install_ferry() {
  mkdir -p "$TOP"/opt/{bin,lib}
  cp --remove-destination "$1" "$TOP/opt/bin/"
  cp -R --remove-destination "${1%/bin/ferry}/lib/ferry" "$TOP/opt/lib/"
}
upgrade() {
  await 60 compgen -G "$FERRY_HOME/releases/*-version-[0-9][0-9]/bin/ferry" || fail "set-up: the release was not kept"
  install_ferry "$NEW_FERRY"
}
# A control run has this build from the start.
if control; then install_ferry "$NEW_FERRY"; else install_ferry "$OLD_FERRY"; fi
