#include <fts.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
  FTS* walk = fts_open((char*[]){"file", NULL}, FTS_PHYSICAL, NULL);
  printf("group %u, member %d\n", fts_read(walk)->fts_statp->st_gid, group_member(100));
  return fts_close(walk);
}
