#include "image/properties/keyrings.h"

#include <linux/keyctl.h>
#include <unistd.h>

#include <algorithm>

#include "image/trace/calls.h"

namespace ferry::image {
namespace {

constexpr std::array shared_keyrings{KEY_SPEC_SESSION_KEYRING, KEY_SPEC_USER_KEYRING};
constexpr std::array all_keyrings{KEY_SPEC_THREAD_KEYRING, KEY_SPEC_PROCESS_KEYRING,
                                  KEY_SPEC_SESSION_KEYRING};

// More than a user's quota of 200.
using KeyList = std::array<std::int32_t, 1024>;

// The keyrings that the thread has, and what is in those that others have too.
Result<KeyIds> list_keys(Tracee& tracee, int thread) {
  Calls calls(tracee, thread);
  std::vector<Address> lists;
  for (const int keyring : all_keyrings)
    calls.attempt(SYS_keyctl, KEYCTL_GET_KEYRING_ID, keyring, 0);
  for (const int keyring : shared_keyrings) {
    lists.push_back(calls.place(KeyList{}));
    calls.attempt(SYS_keyctl, KEYCTL_READ, keyring, lists.back(), sizeof(KeyList));
  }
  FERRY_TRY(calls.run());
  KeyIds ids;
  for (std::size_t i = 0; i < all_keyrings.size(); ++i)
    ids.insert(static_cast<std::int32_t>(calls.result(i)));
  for (const Address list : lists)
    std::ranges::copy(calls.fetch<KeyList>(list), std::inserter(ids, ids.end()));
  std::erase_if(ids, [](std::int32_t id) { return id <= 0; });
  return ids;
}

// "TYPE;UID;GID;RIGHTS;NAME", or nothing if the key is gone.
Result<std::string> describe_key(Tracee& tracee, int thread, std::int32_t id) {
  using Description = std::array<char, 4200>;
  Calls calls(tracee, thread);
  const Address text = calls.place(Description{});
  calls.attempt(SYS_keyctl, KEYCTL_DESCRIBE, id, text, sizeof(Description) - 1);
  FERRY_TRY(calls.run());
  return std::string(calls.fetch<Description>(text).data());
}

// The kernel makes a user's two keyrings at their first use. File systems add keys of other types,
// and do so again on the next node.
bool is_made_by_a_program(std::string_view type, std::string_view name) {
  if (type == "keyring") return !name.starts_with("_uid.") && !name.starts_with("_uid_ses.");
  return type == "user" || type == "big_key" || type == "logon" || type == "rxrpc";
}

}  // namespace

KeyIds inherited_keys() {
  KeyIds ids;
  for (const int keyring : shared_keyrings) {
    KeyList list{};
    syscall(SYS_keyctl, KEYCTL_READ, keyring, list.data(), sizeof list);
    ids.insert(list.begin(), list.end());
    ids.insert(static_cast<std::int32_t>(syscall(SYS_keyctl, KEYCTL_GET_KEYRING_ID, keyring, 0)));
  }
  return ids;
}

Result<> check_no_own_keys(Tracee& tracee, int thread, const KeyIds& inherited,
                           const AcceptedLosses& accepted) {
  if (accepted.has(Loss::credentials)) return {};
  for (const std::int32_t id : FERRY_TRY(list_keys(tracee, thread))) {
    if (inherited.contains(id)) continue;
    const std::string text = FERRY_TRY(describe_key(tracee, thread, id));
    const std::string type = text.substr(0, text.find(';'));
    const std::string name = text.substr(text.rfind(';') + 1);
    if (!is_made_by_a_program(type, name)) continue;
    return accepted.check(
        Loss::credentials,
        "it has got the {} '{}' since it started, which stays in its node's kernel",
        type == "keyring" ? "keyring" : "key", name);
  }
  return {};
}

}  // namespace ferry::image
