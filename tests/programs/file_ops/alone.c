// static SEED COUNT: so many operations, by a program that no preloaded library can watch.
#include <stdlib.h>

#include "file_ops.h"

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  dice = strtoull(argv[1], NULL, 10);
  for (int count = atoi(argv[2]); count > 0; --count) operate_by_name();
}
