#include "agent/root_key.h"

#include <gtest/gtest.h>

namespace ferry::agent {
namespace {

bool is_read_from(const std::string& home) {
  const std::string mounts =
      "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
      "2 1 0:40 / /safe rw - nfs4 s:/safe rw,sec=krb5p\n"
      "3 1 0:41 / /home rw - ";
  return check_is_read_in_private("/home/ann/.ferry/key", mounts + home + "\n").has_value();
}

TEST(RootKey, IsNotFetchedInTheClear) {
  for (const char* home : {"nfs s:/home rw,vers=3,sec=sys", "nfs4 s:/home rw,sec=krb5i",
                           "lustre s@tcp:/home rw", "fuse.glusterfs s:/home rw"})
    EXPECT_FALSE(is_read_from(home)) << home;
}

TEST(RootKey, IsReadFromADiskOrAnEncryptedMount) {
  for (const char* home : {"xfs /dev/sdb rw", "nfs4 s:/home rw,sec=krb5p,addr=10.0.0.1",
                           "nfs4 s:/home rw,xprtsec=tls", "fuse.sshfs s:/home rw"})
    EXPECT_TRUE(is_read_from(home)) << home;
}

}  // namespace
}  // namespace ferry::agent
