# MUST NOT HARM: a rank has a POSIX lock on a program, on tmpfs, and starts that with posix_spawn after a move.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build
mkdir tools
mount -t tmpfs tools tools
cp /bin/true tools/tool0
cp /bin/true tools/tool1
start -n 2 ./program "$PWD/tools"
drain 1
finish
must_not_harm "rank "{0,1}": locked 1, then 1"
