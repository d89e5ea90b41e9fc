# MUST NOT HARM: the rank adds a key to a keyring that is within its login's.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build ../process/quiet.c
cat >keys.py <<'END'
import ctypes, os, subprocess, sys
keyctl, add_key, join_session_keyring, search, session = 250, 248, 1, 10, ctypes.c_long(-3)
call = ctypes.CDLL(None).syscall
if sys.argv[1] == "login":
    if call(keyctl, join_session_keyring, None) < 0 or call(add_key, b"keyring", b"inner", None, 0, session) < 0:
        sys.exit(1)
    os.execvp(sys.argv[2], sys.argv[2:])
inner = call(keyctl, search, session, b"keyring", b"inner", 0)
assert call(add_key, b"user", b"token", b"secret", 6, inner) > 0
subprocess.run("./program", close_fds=False, check=True)
print("found" if call(keyctl, search, session, b"user", b"token", 0) > 0 else "lost")
END
/usr/bin/python3 keys.py login true || skip "cannot make a keyring"
set_up_node() { :; }
unshare() { /usr/bin/python3 keys.py login unshare "$@"; }
start_own_nodes
start -n 2 /usr/bin/python3 keys.py rank
drain 1
finish
must_not_harm found found
