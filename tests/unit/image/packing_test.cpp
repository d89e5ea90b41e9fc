#include "image/memory/packing.h"

#include <cmath>
#include <random>

#include "unit/image/hosted.h"

namespace ferry::image {
namespace {

// The packed size, as a share.
template <class T>
double pack_and_unpack(const std::vector<T>& values) {
  const ByteView bytes = std::as_bytes(std::span(values));
  Packer packer;
  Unpacker unpacker;
  const ByteView packed = must(packer.pack(bytes));
  EXPECT_TRUE(std::ranges::equal(must(unpacker.unpack(packed, bytes.size())), bytes));
  EXPECT_FALSE(unpacker.unpack(packed.first(packed.size() - 1), bytes.size()));
  return static_cast<double>(packed.size()) / static_cast<double>(bytes.size());
}

TEST(Packing, SmoothFieldShrinks) {
  std::vector<double> field(65536);
  double angle = 0;
  for (double& value : field) value = std::sin(angle += 1e-3);
  EXPECT_LT(pack_and_unpack(field), 0.7);
}

TEST(Packing, AnyBitsComeBack) {
  for (const std::size_t words : {512, 1536, 65536}) {
    std::vector<std::uint64_t> noise(words);
    std::ranges::generate(noise, std::mt19937_64(words));
    EXPECT_LT(pack_and_unpack(noise), 1.05);
  }
}

}  // namespace
}  // namespace ferry::image
