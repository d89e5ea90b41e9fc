#include "net/key.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "base/check.h"
#include "base/codec.h"
#include "base/fd.h"
#include "base/random.h"

namespace ferry::net {
namespace {

constexpr std::size_t secret_bytes_min = 16;
constexpr std::size_t permit_digest_bytes = 16;

// A worker thread may still be in OpenSSL when the process exits. Only the first call can say so.
[[gnu::constructor]] void keep_openssl_at_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

Result<> check_owner(const std::string& path, const struct stat& status) {
  if (status.st_uid == geteuid() || status.st_uid == 0) return {};
  return fail("key file {} belongs to user {}, and must belong to user {}; make one of your own",
              path, status.st_uid, geteuid());
}

// Another user's link could lead to a private file whose contents that user can guess.
Result<std::string> read_secret(const std::string& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return fail_errno("cannot open {}", path);
  FERRY_TRY(check_owner(path, status));
  const Fd file = FERRY_TRY(open_file(path, O_RDONLY | (S_ISLNK(status.st_mode) ? 0 : O_NOFOLLOW)));
  if (fstat(file.get(), &status) != 0) return fail_errno("cannot examine {}", path);
  FERRY_TRY(check_owner(path, status));
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return fail("key file {0} has mode {1:o} and must be for its owner alone; run chmod 600 {0}",
                path, status.st_mode & ACCESSPERMS);
  }
  return read_to_end(file.get());
}

}  // namespace

Key Key::random() {
  Key key;
  fill_random(key.bytes_);
  return key;
}

Result<Key> Key::from_hex(std::string_view text) {
  Key key;
  text = text.substr(0, text.find_last_not_of(" \r\n") + 1);
  if (text.size() != 2 * key.bytes_.size()) {
    return fail("a key has {} hex digits, not {}", 2 * key.bytes_.size(), text.size());
  }
  const char* digits = text.data();
  for (std::byte& byte : key.bytes_) {
    std::uint8_t value = 0;
    if (std::from_chars(digits, digits + 2, value, 16).ptr != digits + 2) {
      return fail("a key has only hex digits");
    }
    byte = std::byte{value};
    digits += 2;
  }
  return key;
}

Result<Key> Key::load(const std::string& path) {
  const std::string secret = FERRY_TRY(read_secret(path));
  if (auto key = from_hex(secret)) return key;
  if (secret.size() < secret_bytes_min) {
    return fail("key file {0} has {1} bytes and needs {2}; run openssl rand -hex 32 > {0}", path,
                secret.size(), secret_bytes_min);
  }
  Key key;
  key.bytes_ = Key().sign("key file", as_bytes(secret));
  return key;
}

std::string Key::to_hex() const {
  return fmt::format("{:02x}", fmt::join(bytes_, ""));
}

Key Key::for_job(JobId job) const {
  Key key;
  key.bytes_ = sign("job", encode(job));
  return key;
}

Key Key::ticket() const {
  Key key;
  key.bytes_ = sign("ticket", {});
  return key;
}

bool Key::has_ticket(const Key& ticket) const {
  return equal_in_constant_time(this->ticket().bytes_, ticket.bytes_);
}

Signature Key::permit_for(JobId job) const {
  return sign("permit", encode(job));
}

Signature Key::sign(std::string_view purpose, ByteView message) const {
  Bytes input = encode(std::string(purpose));
  input.insert(input.end(), message.begin(), message.end());
  Signature signature;
  const unsigned char* digest =
      HMAC(EVP_sha256(), bytes_.data(), sizeof bytes_,
           reinterpret_cast<const unsigned char*>(input.data()), input.size(),
           reinterpret_cast<unsigned char*>(signature.data()), nullptr);
  FERRY_CHECK(digest != nullptr);
  return signature;
}

bool equal_in_constant_time(const Signature& left, const Signature& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

std::string digest_of_permit(const Signature& permit) {
  const Signature digest = Key().sign("permit digest", permit);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(permit_digest_bytes), ""));
}

}  // namespace ferry::net
