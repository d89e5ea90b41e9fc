#include "image/properties/keyrings.h"

#include <linux/keyctl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "image/trace/calls.h"

namespace ferry::image {
namespace {

constexpr std::array shared_keyrings{KEY_SPEC_SESSION_KEYRING, KEY_SPEC_USER_KEYRING};
constexpr std::array all_keyrings{KEY_SPEC_THREAD_KEYRING, KEY_SPEC_PROCESS_KEYRING,
                                  KEY_SPEC_SESSION_KEYRING};

// More than a user's quota of 200.
using KeyList = std::array<std::int32_t, 1024>;

using KeyIds = std::set<std::int32_t>;

// From "TYPE;UID;GID;RIGHTS;NAME".
Key parse_description(const std::string& text) {
  return {text.substr(0, text.find(';')), text.substr(text.rfind(';') + 1)};
}

// Empty if the key is gone, or this process may not ask.
std::string ask_about(int operation, std::int32_t id) {
  std::string text;
  for (long size = 0; (size = syscall(SYS_keyctl, operation, id, text.data(), text.size())) >= 0;) {
    const bool fits = size <= std::ssize(text);
    text.resize(size);
    if (fits) return text;
  }
  return "";
}

void add_with_members(Keys& keys, std::int32_t id) {
  if (id <= 0 || keys.contains(id)) return;
  // The description ends in a zero byte.
  const std::string description = ask_about(KEYCTL_DESCRIBE, id);
  Key& key = keys[id] = parse_description(description.substr(0, description.find('\0')));
  const std::string contents = ask_about(KEYCTL_READ, id);
  if (key.type != "keyring") {
    key.digest = std::hash<std::string>()(contents);
    return;
  }
  std::vector<std::int32_t> members(contents.size() / sizeof(std::int32_t));
  std::ranges::copy(contents, reinterpret_cast<char*>(members.data()));
  for (const std::int32_t member : members) add_with_members(keys, member);
}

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

// It has no type if it is gone.
Result<Key> describe_key(Tracee& tracee, int thread, std::int32_t id) {
  using Description = std::array<char, 4200>;
  Calls calls(tracee, thread);
  const Address text = calls.place(Description{});
  calls.attempt(SYS_keyctl, KEYCTL_DESCRIBE, id, text, sizeof(Description) - 1);
  FERRY_TRY(calls.run());
  return parse_description(calls.fetch<Description>(text).data());
}

// The kernel makes a user's two keyrings at their first use. File systems add keys of other types,
// and do so again on the next node.
bool is_made_by_a_program(const Key& key) {
  const auto& [type, name, digest] = key;
  if (type == "keyring") return !name.starts_with("_uid.") && !name.starts_with("_uid_ses.");
  return type == "user" || type == "big_key" || type == "logon" || type == "rxrpc";
}

Result<> refuse(const AcceptedLosses& accepted, const Key& key, std::string_view change) {
  return accepted.check(Loss::credentials,
                        "it has {} {} '{}' since it started, which stays in its node's kernel",
                        change, key.type == "keyring" ? "keyring" : "key", key.name);
}

}  // namespace

Keys inherited_keys() {
  Keys keys;
  for (const int keyring : shared_keyrings) {
    const long id = syscall(SYS_keyctl, KEYCTL_GET_KEYRING_ID, keyring, 0);
    add_with_members(keys, static_cast<std::int32_t>(id));
  }
  return keys;
}

Result<> check_no_own_keys(Tracee& tracee, int thread, const Keys& inherited,
                           const AcceptedLosses& accepted) {
  if (accepted.has(Loss::credentials)) return {};
  for (const std::int32_t id : FERRY_TRY(list_keys(tracee, thread))) {
    if (inherited.contains(id)) continue;
    const Key key = FERRY_TRY(describe_key(tracee, thread, id));
    if (is_made_by_a_program(key)) return refuse(accepted, key, "got the");
  }
  return {};
}

Result<> check_keys_unchanged(const Keys& inherited, const AcceptedLosses& accepted) {
  const Keys present = inherited_keys();
  for (const auto& [id, key] : present) {
    if (!inherited.contains(id) && is_made_by_a_program(key))
      return refuse(accepted, key, "got the");
  }
  for (const auto& [id, key] : inherited) {
    const auto now = present.find(id);
    if (is_made_by_a_program(key) && (now == present.end() || now->second.digest != key.digest))
      return refuse(accepted, key, "had a change to the");
  }
  return {};
}

}  // namespace ferry::image
