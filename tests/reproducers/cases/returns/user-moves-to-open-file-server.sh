# As user-moves-to-file-server, but the user may write the top of /scratch, so a trial store is made there.
MODE=1777
. "$CASES/user-moves-to-file-server.sh"
