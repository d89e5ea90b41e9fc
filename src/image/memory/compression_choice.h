// Decides for each batch of one stream whether to compress it. That pays only while the stream
// waits for the link, a CPU is free meanwhile, and the pages shrink. Only for the sending thread.
#pragma once

#include <optional>

#include "base/fd.h"
#include "base/time.h"
#include "image/memory/compression.h"

namespace ferry::image {

// What a thread has waited for.
struct Waits {
  Duration in_writes{};
  Duration for_cpu{};
  Duration for_receiver{};  // whose window was full
};

// Asks the kernel for the last two.
class WaitMeter {
 public:
  // Since the last call. `socket` may be -1.
  Waits take(Duration in_writes, int socket);

 private:
  Fd statistics_;
  std::optional<Waits> last_;
};

class CompressionChoice {
 public:
  void note_write(std::size_t bytes, const Waits& waits);
  std::optional<Compressor::Effort> next_effort();
  // Returns whether the compressed form is worth sending.
  bool note_compression(Compressor::Effort effort, std::size_t bytes, std::size_t compressed_bytes,
                        Duration cpu_time);

 private:
  Duration credit_{};  // spent waiting for the link, and not yet used for compression
  std::uint32_t batches_to_skip_ = 0;
  std::uint32_t backoff_ = 0;
};

}  // namespace ferry::image
