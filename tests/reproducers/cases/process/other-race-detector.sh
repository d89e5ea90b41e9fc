# NO DRAIN: a program exports a __tsan_acquire that is not ThreadSanitizer's, as one from `go build -race` does.
# Rule: it ends with 0, as under mpirun.
cc -rdynamic -o program -xc - <<<'#include <stdio.h>
#include <stdlib.h>
void __tsan_acquire(void* thread, void* address) { abort(); }
void __tsan_release(void* thread, void* address) { abort(); }
int main(void) { fclose(fopen("result", "w")); puts("done"); }'
launch 1 -n 1 ./program
must_be_right done
