#include "image/files/client_cache.h"

#include <gtest/gtest.h>

namespace ferry::image {
namespace {

std::string holding_on(const std::string& type, const std::string& options) {
  const Coherence found =
      coherence_of("90 29 0:52 / /work rw,relatime shared:1 - " + type + " server:/ " + options);
  return std::string(found.of_writes ? "writes" : "") + (found.of_locks ? "locks" : "");
}

TEST(Coherence, BeeGfsKeepsItsCacheAndItsLocksWithinAHost) {
  EXPECT_EQ(holding_on("beegfs", "rw,cfgFile=/etc/beegfs/beegfs-client.conf"), "");
  EXPECT_TRUE(has_client_cache("beegfs"));
}

TEST(Coherence, LustreKeepsOnlyLocalLocksWithinAHost) {
  EXPECT_EQ(holding_on("lustre", "rw,checksum,flock,lazystatfs"), "writeslocks");
  EXPECT_EQ(holding_on("lustre", "rw,checksum,localflock,lazystatfs"), "writes");
}

TEST(Coherence, NfsAndFuseKeepTheirCachesWithinAHost) {
  EXPECT_EQ(holding_on("nfs4", "rw,vers=4.2,local_lock=none"), "locks");
  EXPECT_EQ(holding_on("nfs", "rw,vers=3,nolock,local_lock=all"), "");
  EXPECT_EQ(holding_on("fuse.sshfs", "rw,user_id=0"), "");
  EXPECT_FALSE(coherence_of("90 29 0:52 / /work rw - fuse  rw,user_id=0").of_writes);
  EXPECT_EQ(holding_on("ext4", "rw"), "writeslocks");
}

}  // namespace
}  // namespace ferry::image
