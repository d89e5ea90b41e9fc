#include "image/memory/compression.h"

#include <zstd.h>

#include <cmath>
#include <random>

#include "image/memory/compression_choice.h"
#include "unit/image/hosted.h"

namespace ferry::image {
namespace {

using Effort = Compressor::Effort;

// The larger packed size of the two efforts, as a share.
template <class T>
double compress_and_decompress(const std::vector<T>& values) {
  const ByteView bytes = std::as_bytes(std::span(values));
  Compressor compressor;
  Decompressor decompressor;
  std::size_t size = 0;
  for (const Effort effort : {Effort::quick, Effort::thorough}) {
    const ByteView packed = must(compressor.compress(bytes, effort));
    EXPECT_TRUE(std::ranges::equal(must(decompressor.decompress(packed, bytes.size())), bytes));
    EXPECT_FALSE(decompressor.decompress(packed.first(packed.size() - 1), bytes.size()));
    size = std::max(size, packed.size());
  }
  return static_cast<double>(size) / static_cast<double>(bytes.size());
}

TEST(Compression, SmoothFieldsShrinkAlsoIfTheyAreInterleaved) {
  for (const int components : {1, 2, 3}) {
    std::vector<double> field(65536);
    for (int i = 0; i < std::ssize(field); ++i)
      field[i] = std::sin(1e-3 * i / components + 2 * (i % components));
    EXPECT_LT(compress_and_decompress(field), 0.7) << components;
  }
}

TEST(Compression, RepeatedValuesShrinkAsWithPlainZstd) {
  std::vector<std::uint64_t> words(65536);
  std::mt19937_64 random(words.size());
  for (std::uint64_t& word : words) word = std::mt19937_64(random() % 100)();
  const ByteView bytes = std::as_bytes(std::span(words));
  Bytes plain(bytes.size());
  const std::size_t size =
      ZSTD_compress(plain.data(), plain.size(), bytes.data(), bytes.size(), ZSTD_CLEVEL_DEFAULT);
  EXPECT_LE(must(Compressor().compress(bytes, Effort::thorough)).size(), size + 2);
  EXPECT_LT(compress_and_decompress(words), 0.4);
}

TEST(Compression, EveryPredictionCanBeUndone) {
  std::vector<std::uint64_t> noise(1536);
  std::ranges::generate(noise, std::mt19937_64(noise.size()));
  const ByteView pages = std::as_bytes(std::span(noise));
  Bytes planes(pages.size());
  Bytes joined(pages.size());
  for (std::uint8_t stride = 1; stride <= WordPrediction::stride_max; ++stride) {
    for (const bool is_linear : {false, true}) {
      split_into_planes(pages, {stride, is_linear}, planes);
      join_planes(planes, {stride, is_linear}, joined);
      EXPECT_TRUE(std::ranges::equal(joined, pages));
    }
  }
}

// Of 100 batches, each of which takes a millisecond to compress.
int batches_compressed(const Waits& waits, std::size_t compressed_bytes = 250'000) {
  constexpr std::size_t bytes = 500'000;
  CompressionChoice choice;
  int count = 0;
  for (int batch = 0; batch < 100; ++batch) {
    choice.note_write(bytes, waits);
    const std::optional<Effort> effort = choice.next_effort();
    if (effort) choice.note_compression(*effort, bytes, compressed_bytes, 1ms);
    count += effort ? 1 : 0;
  }
  return count;
}

TEST(Compression, IsOnlyForAStreamThatWaitsForTheLink) {
  EXPECT_EQ(batches_compressed({.in_writes = 8ms}), 100);
  EXPECT_LT(batches_compressed({.in_writes = 8ms}, 499'000), 15);
  EXPECT_EQ(batches_compressed({}), 0);
  EXPECT_EQ(batches_compressed({.in_writes = 8ms, .for_cpu = 8ms}), 0);
  EXPECT_EQ(batches_compressed({.in_writes = 8ms, .for_receiver = 8ms}), 0);
}

TEST(Compression, AnyBitsComeBack) {
  for (const std::size_t words : {512, 1536, 65536}) {
    std::vector<std::uint64_t> noise(words);
    std::ranges::generate(noise, std::mt19937_64(words));
    EXPECT_LT(compress_and_decompress(noise), 1.05);
  }
}

}  // namespace
}  // namespace ferry::image
