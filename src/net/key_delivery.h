// Gives a key to a new agent over a channel that others may read, such as srun's standard streams.
// Both ends make an X25519 pair for this one delivery. HKDF-SHA256 turns the shared secret and both
// public keys into a key for one record of RecordCipher. Everything that travels is hex digits.
#pragma once

#include <memory>

#include "net/key.h"

struct evp_pkey_st;

namespace ferry::net {

class KeyReceiver {
 public:
  KeyReceiver();

  std::string public_key() const;
  Result<Key> decrypt(std::string_view delivery) const;

 private:
  std::shared_ptr<evp_pkey_st> pair_;
};

// The delivery for the receiver with that public key.
Result<std::string> encrypt_key(const Key& key, std::string_view public_key);

}  // namespace ferry::net
