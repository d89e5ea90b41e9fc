# NO DRAIN: an ordinary user's rank is root in a user namespace of its own, as in a rootless container. A static Go program gives a file to that root.
# Rule: as under mpirun, that works, and the true root's files do not show as the program's own.
cat >give.go <<<'package main
import ("fmt"; "os"; "syscall")
func main() {
	var status syscall.Stat_t
	syscall.Stat("/etc/passwd", &status)
	fmt.Println(os.WriteFile("file", nil, 0644), os.Chown("file", 0, 0), status.Uid)
}'
GOCACHE=$SCRATCH/go CGO_ENABLED=0 go build give.go || fail "set-up: the case's program does not build"
. "$CASES/../apps/other-user.bash"
control && skip "needs an ordinary user's job"
launch 1 -n 1 unshare --map-root-user sh -c './give; stat -c %u:%g /etc/passwd'
must_be_right "<nil> <nil> 65534" 65534:65534
