# Starts three nodes, each in a login with a session keyring of its own that has the key "login".
[[ -e /proc/keys ]] || skip "needs keyrings"
cat >login.py <<'END'
import ctypes, os, sys
keyctl, add_key, join_session_keyring, session = 250, 248, 1, ctypes.c_long(-3)
call = ctypes.CDLL(None).syscall
if call(keyctl, join_session_keyring, None) < 0 or call(add_key, b"user", b"login", b"secret", 6, session) < 0:
    sys.exit(1)
os.execvp(sys.argv[1], sys.argv[1:])
END
/usr/bin/python3 login.py true || skip "cannot make a keyring"
set_up_node() { :; }
unshare() { /usr/bin/python3 login.py unshare "$@"; }
start_own_nodes
