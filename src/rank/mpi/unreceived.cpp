// MPICH and Intel MPI give a freed communicator's number to the next one, which would then get the
// messages that nobody had received. So those are dropped when the communicator ends.
//
// That can be long after MPI_Comm_free, since a persistent request keeps it alive, and attributes'
// destructors may still receive. These libraries run the oldest attribute's destructor last. So
// ferry gives a communicator an attribute before any other, whose destructor drops the messages.
#include <array>
#include <atomic>
#include <memory>

#include "rank/endpoint.h"
#include "rank/export.h"
#include "rank/mpi/buffered_sends.h"
#include "rank/mpi/collective_calls/lifetime.h"
#include "rank/mpi/one_sided/communicators.h"
#include "rank/mpi/one_sided/windows.h"
#include "rank/provider/port.h"

namespace ferry::rank::mpi {
namespace {

using one_sided::Handle;
using one_sided::library;
using provider::Port;

// The attribute is null until MPI_Comm_free, and then the Pattern of the communicator's messages.
int copy_as_null(Handle /*communicator*/, int /*key*/, void* /*state*/, void* /*value*/,
                 void** copy, int* is_copied) {
  *copy = nullptr;
  *is_copied = 1;
  return 0;
}

// This may run within the library's progress, so it does not call the library.
int drop_messages(Handle /*communicator*/, int /*key*/, void* value, void* /*state*/) {
  if (value == nullptr) return 0;
  const std::unique_ptr<Pattern> pattern(static_cast<Pattern*>(value));
  Endpoint& endpoint = Endpoint::instance();
  while (const auto message = endpoint.peek(Lane::tagged, *pattern, true))
    endpoint.receive_claimed(Lane::tagged, message->claim, {}, nullptr);
  return 0;
}

// Sessions can end the library and start it again, with a new port and without its keys.
struct Key {
  int number = 0;
  unsigned port = 0;
};
std::atomic<Key> known_key;

int own_key() {
  Key known = known_key;
  if (known.port == Port::times_opened) return known.number;
  Key made{.port = Port::times_opened};
  FERRY_MPI(_Comm_create_keyval, copy_as_null, drop_messages, &made.number, nullptr);
  return known_key.compare_exchange_strong(known, made) ? made.number : known.number;
}

bool can_have_unreceived(Handle communicator) {
  return Port::times_opened > 0 && one_sided::take_over_windows() && !library.is_open_mpi &&
         !one_sided::is_null_communicator(communicator);
}

std::optional<void*> own_attribute(Handle communicator) {
  void* value = nullptr;
  int is_set = 0;
  FERRY_MPI(_Comm_get_attr, communicator, own_key(), &value, &is_set);
  return is_set != 0 ? std::optional(value) : std::nullopt;
}

void precede_attribute(Handle handle, int key) {
  if (can_have_unreceived(handle)) {
    const Handle communicator = library.handle(handle);
    if (key == own_key()) return;
    if (!own_attribute(communicator)) FERRY_MPI(_Comm_set_attr, communicator, own_key(), nullptr);
  }
  collective_calls::precede_attribute(handle, key);
}

// Only the library knows how it marks a communicator's messages, and a probe shows that.
std::optional<Pattern> pattern_of(Handle communicator) {
  std::array<int, 8> status{};
  int found = 0;
  Port::last_peek.reset();
  note_test_entered();
  FERRY_MPI(_Iprobe, library.any_source, library.any_tag, communicator, &found, status.data());
  note_test_returned();
  return Port::last_peek;
}

void prepare_end(const void* place) {
  if (place == nullptr || Port::times_opened == 0 || !one_sided::take_over_windows()) return;
  const Handle communicator = library.load(place);
  if (!can_have_unreceived(communicator)) return;
  const bool is_predefined = communicator == library.world || communicator == library.self;
  // Under a profiling tool this runs twice, and a second value would have the first destroyed.
  if (is_predefined || own_attribute(communicator).value_or(nullptr) != nullptr) return;
  if (const auto pattern = pattern_of(communicator))
    FERRY_MPI(_Comm_set_attr, communicator, own_key(), new Pattern(*pattern));
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses): the lists bring their own
#define FERRY_PRECEDE(name, parameters, arguments, statement)                 \
  FERRY_EXPORT int name parameters {                                          \
    static auto* const next =                                                 \
        reinterpret_cast<decltype(&name)>(one_sided::find_in_library(#name)); \
    statement;                                                                \
    return next arguments;                                                    \
  }
// NOLINTEND(bugprone-macro-parentheses)

#define FERRY_PRECEDE_ATTRIBUTE(name)                                                          \
  FERRY_PRECEDE(name, (Handle communicator, int key, void* value), (communicator, key, value), \
                precede_attribute(communicator, key))

#define FERRY_WRAP_ALL(prefix)                                                 \
  FERRY_PRECEDE(prefix##_Comm_free, (int* communicator), (communicator),       \
                prepare_end(communicator))                                     \
  FERRY_PRECEDE(prefix##_Comm_disconnect, (int* communicator), (communicator), \
                await_buffered_sends(communicator);                            \
                prepare_end(communicator))                                     \
  FERRY_PRECEDE_ATTRIBUTE(prefix##_Comm_set_attr)                              \
  FERRY_PRECEDE_ATTRIBUTE(prefix##_Attr_put)

FERRY_WRAP_ALL(MPI)
FERRY_WRAP_ALL(PMPI)

// Fortran calls this. It takes MPICH's own handle, whatever the ABI.
FERRY_PRECEDE(MPII_Comm_set_attr, (Handle communicator, int key, void* value, int kind),
              (communicator, key, value, kind),
              if (one_sided::take_over_windows() && library.abi == one_sided::Abi::mpich)
                  precede_attribute(communicator, key))

}  // namespace ferry::rank::mpi
