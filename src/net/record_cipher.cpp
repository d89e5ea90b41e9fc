#include "net/record_cipher.h"

#include <gcrypt.h>

#include "base/check.h"

namespace ferry::net {
namespace {

constexpr std::size_t nonce_bytes = 12;

void expect_success(gcry_error_t outcome) {
  FERRY_CHECK(outcome == 0);
}

// The library reads files in /etc as it starts, so it must not start on an event loop.
const bool is_initialised = gcry_check_version(nullptr) != nullptr;

gcry_cipher_hd_t open_cipher() {
  FERRY_CHECK(is_initialised);
  gcry_cipher_hd_t cipher = nullptr;
  expect_success(gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0));
  return cipher;
}

}  // namespace

RecordCipher::RecordCipher(const Secret& key) : cipher_(open_cipher(), gcry_cipher_close) {
  expect_success(gcry_cipher_setkey(cipher_.get(), key.data(), key.size()));
}

void RecordCipher::encrypt(ByteView plain, MutableByteView record) {
  FERRY_CHECK(record.size() == plain.size() + tag_bytes);
  begin_record();
  const std::size_t size = plain.size();
  expect_success(gcry_cipher_encrypt(cipher_.get(), record.data(), size, plain.data(), size));
  expect_success(gcry_cipher_gettag(cipher_.get(), &record[size], tag_bytes));
}

Result<> RecordCipher::decrypt(ByteView record, MutableByteView plain) {
  FERRY_CHECK(record.size() == plain.size() + tag_bytes);
  begin_record();
  const std::size_t size = plain.size();
  if (gcry_cipher_decrypt(cipher_.get(), plain.data(), size, record.data(), size) == 0 &&
      gcry_cipher_checktag(cipher_.get(), &record[size], tag_bytes) == 0)
    return {};
  return fail("the connection is damaged: a record does not match its tag");
}

void RecordCipher::begin_record() {
  std::array<std::byte, nonce_bytes> nonce{};
  std::memcpy(nonce.data(), &record_count_, sizeof record_count_);
  ++record_count_;
  expect_success(gcry_cipher_setiv(cipher_.get(), nonce.data(), nonce.size()));
  expect_success(gcry_cipher_final(cipher_.get()));  // the next call has the whole record
}

}  // namespace ferry::net
