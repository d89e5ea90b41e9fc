// The two directions of a stream on a non-blocking socket. Each record is its size, then that many
// encrypted bytes, then their tag. All calls block, and a shutdown of the socket ends them.
#pragma once

#include "net/record_cipher.h"

namespace ferry::net {

// Large enough that system calls and wake-ups cost little, and small enough for a core's cache.
// It just fits into four of the bundles of packets that the kernel passes to a network card, with
// an MTU of 1,500 or 9,000. A bundle costs nearly the same CPU time whatever its size.
constexpr std::size_t record_bytes_max = 244 * kibibyte;

class RecordWriter {
 public:
  RecordWriter(int socket, const RecordCipher::Secret& key) : socket_(socket), cipher_(key) {}

  Result<> append(ByteView bytes);  // may keep the last records until flush()
  Result<> flush();

 private:
  int socket_;
  RecordCipher cipher_;
  Bytes buffer_;            // under twice record_bytes_max, and the headers and tags
  std::size_t unsent_ = 0;  // bytes at the start of buffer_; below record_bytes_max between calls
};

class RecordReader {
 public:
  RecordReader(int socket, const RecordCipher::Secret& key) : socket_(socket), cipher_(key) {}

  Result<> read(MutableByteView bytes);

  // This end has written, so what comes next may be an answer.
  void expect_answer() { bytes_in_a_row_ = 0; }

 private:
  Result<MutableByteView> next_record();
  Result<MutableByteView> take(std::size_t count);
  Result<> receive_at_least(std::size_t count);
  Result<> wait_for(std::size_t count);
  Result<> set_wake_bytes(int count);

  int socket_;
  RecordCipher cipher_;
  Bytes buffer_;                      // a record and the read-ahead at most
  MutableByteView received_;          // in buffer_: not yet decrypted
  ByteView plain_;                    // in buffer_, before received_: decrypted but not yet read
  int wake_bytes_ = 1;                // the socket's SO_RCVLOWAT
  std::uint64_t bytes_in_a_row_ = 0;  // received since expect_answer()
};

}  // namespace ferry::net
