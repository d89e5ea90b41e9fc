#include "link/fabric/imports.h"

#include <dlfcn.h>
#include <sys/socket.h>

#include <csignal>
#include <map>
#include <set>

#include "base/own_descriptor.h"
#include "base/transient.h"
#include "link/rdma/library.h"
#include "link/rdma/library_copies.h"

namespace ferry::link::fabric {
namespace {

// What the replacements below know of the copy that is loaded.
struct Loaded {
  void* copy = nullptr;
  Settings settings;
  std::map<std::string, std::optional<std::string>> variables;  // libfabric keeps the pointers
};

// Never destroyed, since a rank's service thread runs on while the process exits.
Loaded& loaded() {
  static Loaded& instance = *new Loaded;
  return instance;
}

char* get_variable(const char* name) {
  auto& value =
      loaded().variables.try_emplace(name, loaded().settings.variable(name)).first->second;
  return value ? value->data() : nullptr;
}

int set_variable(const char* name, const char* value, int overwrites) {
  if (overwrites != 0 || get_variable(name) == nullptr) loaded().variables[name] = value;
  return 0;
}

int as_link_socket(int number) {
  if (number < 0) return number;
  mark_transient(number);
  return above_standard(Fd(number)).release();
}

int make_socket(int domain, int type, int protocol) {
  return as_link_socket(socket(domain, type | SOCK_CLOEXEC, protocol));
}

int accept_socket(int listener, sockaddr* address, socklen_t* bytes) {
  return as_link_socket(accept4(listener, address, bytes, SOCK_CLOEXEC));
}

int make_sockets(int domain, int type, int protocol, int* ends) {
  if (socketpair(domain, type | SOCK_CLOEXEC, protocol, ends) != 0) return -1;
  for (int& end : std::span(ends, 2)) end = as_link_socket(end);
  return 0;
}

// libfabric starts all its providers, and those for RDMA devices open each one that they see.
ibv_device** list_devices(int* count) {
  if (count != nullptr) *count = 0;
  const auto verbs =
      loaded().settings.core_provider() == "efa" ? rdma::load_verbs() : fail("unused");
  if (!verbs) return errno = ENOSYS, nullptr;
  rdma::forget_devices(**verbs);
  const rdma::LibraryCopies drivers;
  return (*verbs)->get_device_list(count);
}

ibv_context* open_device(ibv_device* device) {
  ibv_context* const context = rdma::load_verbs().value()->open_device(device);
  if (context == nullptr) return nullptr;
  mark_transient(context->cmd_fd);
  mark_transient(context->async_fd);
  return context;
}

// For the calls with which librdmacm would open all devices, never to close them.
int refuse() {
  return errno = ENODEV, -1;
}
void* give_nothing() {
  return errno = ENODEV, nullptr;
}

// opx takes signals when it is opened, and keeps them when it is closed and unloaded.
int keep_action(int number, const struct sigaction* /*action*/, struct sigaction* present) {
  return sigaction(number, nullptr, present);
}

sighandler_t keep_handler(int number, sighandler_t /*handler*/) {
  struct sigaction present{};
  return sigaction(number, nullptr, &present) == 0 ? present.sa_handler : SIG_ERR;
}

void* load_part(const char* path, int mode);

void* replacement_for(std::string_view name) {
  const auto is = [&](std::string_view import, auto* function) {
    return name == import ? reinterpret_cast<void*>(function) : nullptr;
  };
  for (void* const found :
       {is("getenv", get_variable), is("setenv", set_variable), is("socket", make_socket),
        is("accept", accept_socket), is("socketpair", make_sockets), is("dlopen", load_part),
        is("sigaction", keep_action), is("signal", keep_handler),
        is("ibv_get_device_list", list_devices), is("ibv_open_device", open_device),
        is("rdma_create_id", refuse), is("rdma_create_ep", refuse), is("rdma_getaddrinfo", refuse),
        is("rdma_get_devices", give_nothing), is("rdma_create_event_channel", give_nothing)}) {
    if (found != nullptr) return found;
  }
  return nullptr;
}

// A provider in a file of its own would call the libfabric that it was linked with.
void redirect(void* library) {
  const Object object = object_of(library);
  const auto replace = [&](const Import& import) {
    const bool is_libfabrics =
        library != loaded().copy && std::string_view(import.name).starts_with("fi_");
    void* const target =
        is_libfabrics ? dlsym(loaded().copy, import.name) : replacement_for(import.name);
    if (target != nullptr) object.set(import.word, reinterpret_cast<Elf64_Addr>(target));
  };
  object.for_each_import(object.data_relocations(), replace);
  object.for_each_import(object.call_relocations(), replace);
}

// A provider that the MPI library has loaded too is not the link's to start or to stop.
void* load_part(const char* path, int mode) {
  if (path == nullptr) return dlopen(path, mode);
  if (!std::string_view(path).ends_with("-fi.so")) return load_movable(path, mode);
  if (void* const taken = dlopen(path, RTLD_LAZY | RTLD_NOLOAD)) return dlclose(taken), nullptr;
  void* const provider = load_movable(path, RTLD_NOW | RTLD_LOCAL);
  if (provider != nullptr) redirect(provider);
  return provider;
}

using SignalActions = std::array<struct sigaction, NSIG>;

SignalActions read_signal_actions() {
  SignalActions actions{};
  for (int number = 1; number < NSIG; ++number) sigaction(number, nullptr, &actions[number]);
  return actions;
}

// Debian's libfabric needs libinfinipath, which takes SIGTERM, SIGSEGV and more as it is loaded.
void remove_handlers(const Object& object, const SignalActions& before) {
  const SignalActions now = read_signal_actions();
  for (int number = 1; number < NSIG; ++number) {
    if (object.segment_at(reinterpret_cast<std::uintptr_t>(now[number].sa_handler), PT_LOAD))
      sigaction(number, &before[number], nullptr);
  }
}

// Leaves out what is in `seen`, and so all that the program had loaded.
void adopt(void* library, std::set<std::uintptr_t>& seen, const SignalActions& before) {
  const Object object = object_of(library);
  if (!seen.insert(object.base).second) return;
  remove_handlers(object, before);
  rdma::replace_by_copies(object);
  for (const std::string_view name : object.needed_names()) {
    void* const needed = dlopen(std::string(name).c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (needed == nullptr) continue;
    adopt(needed, seen, before);
    if (name.starts_with("libfabric."))
      dlclose(needed);  // the MPI library might take it for its own
  }
}

}  // namespace

Object object_of(void* library) {
  const link_map* map = nullptr;
  dlinfo(library, RTLD_DI_LINKMAP, static_cast<void*>(&map));
  return object_at(map->l_ld);
}

void* load_movable(const char* path, int mode) {
  std::set<std::uintptr_t> seen;
  for (const Object& object : list_objects()) seen.insert(object.base);
  const SignalActions before = read_signal_actions();
  void* const library = dlopen(path, mode);
  if (library != nullptr) adopt(library, seen, before);
  return library;
}

void redirect_imports(void* copy, const Settings& settings) {
  loaded() = {copy, settings, {}};
  redirect(copy);
}

}  // namespace ferry::link::fabric
