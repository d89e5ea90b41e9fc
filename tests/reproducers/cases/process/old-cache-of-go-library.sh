# MUST NOT HARM: a rank has loaded a library built by Go. It makes a directory on a file server, whose absence the spare has cached.
# Rule: the library finds the directory, or the drain is refused by name.
need bindfs
build quiet.c
. "$CASES/like_go.bash"
like_go libgo.so -shared -fPIC
mkdir server served
set_up_node() { bindfs -o negative_timeout=600 server served; test ! -e served/made; }
start_own_nodes
start -n 1 python3 -c 'import ctypes, os
go = ctypes.CDLL("./libgo.so"); os.mkdir("served/made"); os.system("./program"); print(go.look())'
drain 0
finish
check_job 1
((DRAIN_STATUS == 0)) || grep -q "libgo.so, which Go has built.*--accept old-pages" "$DRAINS" || fail "$(drain_complaint)"
must_not_harm 1
