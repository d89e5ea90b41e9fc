// Encrypts and authenticates the records of one direction of a stream, with AES-128-OCB (RFC 7253).
// TLS's own records are too small, and its cipher too slow: see journal/state-path.md.
// libgcrypt uses VAES for it, and OpenSSL does not: see journal/lean-path.md.
#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"

struct gcry_cipher_handle;

namespace ferry::net {

// A record's nonce is its number. So a key must serve only one direction of one connection, and a
// record that is dropped, repeated or out of order fails the check.
class RecordCipher {
 public:
  using Secret = std::array<std::byte, 16>;
  static constexpr std::size_t tag_bytes = 16;

  explicit RecordCipher(const Secret& key);

  // `record` is tag_bytes longer than `plain`, and may start at the same address.
  void encrypt(ByteView plain, MutableByteView record);
  Result<> decrypt(ByteView record, MutableByteView plain);  // after an error `plain` is garbage

 private:
  void begin_record();

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> cipher_;
  std::uint64_t record_count_ = 0;
};

}  // namespace ferry::net
