# NO DRAIN: as pid-lock-of-static-program, with a Go program that uses the C library for names, as a plain `go build` makes it.
cat >look.go <<<'package main
import ("fmt"; "os"; _ "os/user"; "strconv"; "syscall")
func main() {
	pid, _ := strconv.Atoi(os.Args[1])
	fmt.Println(map[bool]string{true: "held", false: "stale"}[syscall.Kill(pid, 0) == nil])
}'
GOCACHE=$SCRATCH/go go build look.go && grep -q ld-linux look || fail "set-up: the case's program does not build"
. "$CASES/pid-lock-of-static-program.sh"
