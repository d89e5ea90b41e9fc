# As stop-file-beside-unmoved-rank, but rank 1 also makes a file by a static program.
echo 'int creat(char*, int); int main(void) { return creat("raw", 0644) < 0; }' | cc -static -xc -o maker - ||
  fail "set-up: no static program"
MAKER=$PWD/maker
. "$CASES/stop-file-beside-unmoved-rank.sh"
