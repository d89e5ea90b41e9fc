#include "agent/health/host_order_form.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

namespace ferry::agent {
namespace {

std::string in_hex(const Bytes& bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

// Other releases read and write these very bytes.
TEST(HostOrderForm, IsThatOfEveryRelease) {
  const move::DrainOrder drain{{.cause = "x", .deadline = 1s}, false};
  EXPECT_EQ(in_hex(encode_host_order(drain)), "800000000100ca9a3b000000000100000078");
  EXPECT_EQ(in_hex(encode_host_order(move::UndrainOrder{})), "01");
  EXPECT_EQ(in_hex(encode_host_order(move::CancelOrder{})), "02");
  EXPECT_EQ(in_hex(encode_host_order(StatusOrder{})), "03");
  EXPECT_EQ(in_hex(encode(DrainSocketAnswer{.job = "j", .node = "n", .failure = "f"})),
            "010000006a010000006e010000006600000000");
}

TEST(HostOrderForm, LosesNoOption) {
  for (const move::MoveOptions& options :
       {move::MoveOptions{.timeout = 2s, .dry_run = true, .cause = "x", .deadline = 1s},
        move::MoveOptions{.bytes_per_second = 5, .accepted = {"fuse"}}}) {
    const HostOrder order = move::DrainOrder{options};
    EXPECT_EQ(encode(decode_host_order(encode_host_order(order)).value()), encode(order));
  }
}

}  // namespace
}  // namespace ferry::agent
