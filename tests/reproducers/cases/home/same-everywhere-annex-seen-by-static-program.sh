# MUST MOVE: a moved rank empties `--same-everywhere` input that is a mount of its own. Its static program then counts the files there.
. "$CASES/own_mount.bash"
cc -static -xc -o counter - <<END || fail "set-up: no static program"
#define _GNU_SOURCE
#include <ftw.h>
#include <stdio.h>
int files;
int count(const char* p, const struct stat* s, int kind, struct FTW* f) { files += kind == FTW_F; return 0; }
int main(void) { nftw("input", count, 9, FTW_PHYS); printf("%d files\n", files); }
END
rank true
move_on
rank 'rm input/forcing.nc; ../counter'
job_ends
is_same "the steps print" "$SCRATCH/right.log" "$SCRATCH/found.log"
must_move
