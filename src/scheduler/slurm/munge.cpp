#include "scheduler/munge.h"

#include <dlfcn.h>
#include <unistd.h>

#include <memory>

#include "base/text.h"

namespace ferry::scheduler {
namespace {

// The library is loaded on demand, so that no host needs it but those of Slurm. These numbers are
// part of its binary interface.
constexpr int option_socket = 8;
constexpr int option_only_user = 9;
constexpr int error_expired = 15;
constexpr int error_replayed = 17;

template <class Function>
Function* find(const char* name) {
  static void* const library = dlopen("libmunge.so.2", RTLD_NOW | RTLD_LOCAL);
  return library != nullptr ? reinterpret_cast<Function*>(dlsym(library, name)) : nullptr;
}

using Context = std::unique_ptr<void, void (*)(void*)>;
using Allocated = std::unique_ptr<void, decltype(&std::free)>;

template <class Value>
bool set_option(const Context& context, int option, Value value) {
  return find<int(void*, int, ...)>("munge_ctx_set")(context.get(), option, value) == 0;
}

Result<Context> make_context(const std::string& socket) {
  auto* const create = find<void*()>("munge_ctx_create");
  if (create == nullptr) return fail("cannot load libmunge.so.2");
  Context context(create(), find<void(void*)>("munge_ctx_destroy"));
  if (context && (socket.empty() || set_option(context, option_socket, socket.c_str())))
    return context;
  return fail("cannot use MUNGE");
}

tl::unexpected<Error> failure(int error) {
  return fail("MUNGE has failed: {}", find<const char*(int)>("munge_strerror")(error));
}

}  // namespace

std::optional<std::string> munge_socket_in(std::string_view settings) {
  std::string socket;
  for (const std::string_view line : split(settings, "\n")) {
    const std::vector<std::string_view> words = split(line, " =,");
    if (words.size() < 2) continue;
    if (words[0] == "AuthType" && words[1] != "auth/munge") return std::nullopt;
    for (std::size_t index = 1; words[0] == "AuthInfo" && index < words.size(); ++index) {
      if (words[index - 1] == "socket" || (index == 1 && words[1].starts_with('/')))
        socket = words[index];
    }
  }
  return socket;
}

Result<std::string> munge(const net::Key& secret, const std::string& socket) {
  const Context context = FERRY_TRY(make_context(socket));
  if (!set_option(context, option_only_user, geteuid())) return fail("cannot use MUNGE");
  const std::string digits = secret.to_hex();
  char* credential = nullptr;
  const int error = find<int(char**, void*, const void*, int)>("munge_encode")(
      &credential, context.get(), digits.data(), static_cast<int>(digits.size()));
  const Allocated owner(credential, std::free);
  if (error != 0) return failure(error);
  return std::string(credential);
}

// A credential's age does not matter, and several nodes may ask one daemon.
Result<net::Key> unmunge(const std::string& credential, const std::string& socket) {
  const Context context = FERRY_TRY(make_context(socket));
  void* digits = nullptr;
  int count = 0;
  const int error = find<int(const char*, void*, void**, int*, uid_t*, gid_t*)>("munge_decode")(
      credential.c_str(), context.get(), &digits, &count, nullptr, nullptr);
  const Allocated owner(digits, std::free);
  if (error != 0 && (error < error_expired || error > error_replayed)) return failure(error);
  return net::Key::from_hex({static_cast<const char*>(digits), static_cast<std::size_t>(count)});
}

}  // namespace ferry::scheduler
