# MUST MOVE: a rank makes one file on a file server and rewrites another. It moves to a node that has cached the one's absence and the other's pages.
# Rule: a program with `syscall` instructions of its own reads both as they are now.
need bindfs
build quiet.c
cc -x c -o look - <<<'#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  long file = SYS_open;
  char text[4] = "no\n\n";
  asm volatile("syscall" : "+a"(file) : "D"(words[1]), "S"(0) : "rcx", "r11", "memory");
  read(file, text, 4);
  write(1, text, 4);
}' || fail "set-up: the case's program does not build"
mkdir server served
echo old >server/record
touch -d @1000 server/record
set_up_node() { bindfs -o kernel_cache,negative_timeout=600 server served; cat served/record >/dev/null; test ! -e served/made; }
start_own_nodes
start -n 1 sh -c 'echo new >served/made; echo new >served/record; touch -d @1000 served/record; ./program; ./look served/record; ./look served/made'
drain 0
finish
must_move new new
