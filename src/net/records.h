// The two directions of a stream on a non-blocking socket. Each record is its size, then that many
// encrypted bytes, then their tag. All calls block, and a shutdown of the socket ends them.
#pragma once

#include "net/record_cipher.h"

namespace ferry::net {

// Large enough that system calls and wake-ups cost little, and small enough for a core's cache.
constexpr std::size_t record_bytes_max = 256 * kibibyte;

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

 private:
  Result<MutableByteView> next_record();
  Result<MutableByteView> take(std::size_t count);
  Result<> receive_at_least(std::size_t count);
  Result<> wait_for(std::size_t count);

  int socket_;
  RecordCipher cipher_;
  Bytes buffer_;              // a record and the read-ahead at most
  MutableByteView received_;  // in buffer_: not yet decrypted
  ByteView plain_;            // in buffer_, before received_: decrypted but not yet read
  int wake_bytes_ = 1;        // the socket's SO_RCVLOWAT
};

}  // namespace ferry::net
