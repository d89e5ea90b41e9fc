#include "rank/mpi/open_mpi_5/component.h"

#include <cstdlib>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "protocol/mpi_variables.h"
#include "rank/mpi/libraries.h"
#include "rank/mpi/open_mpi_5/sends_ahead.h"
#include "rank/mpi/open_mpi_5/transport.h"
#include "rank/mpi/open_mpi_5/unexpected.h"
#include "rank/mpi/open_mpi_5/windows.h"
#include "rank/pmi/start_up.h"
#include "rank/symbols.h"

namespace ferry::rank::mpi::open_mpi_5 {
namespace {

Library library;
// In the answer to add_peers(). All of a peer's bits are set if it can be reached.
std::size_t bits_per_peer = 1;
Component component{.header = {.framework = {{"btl"}, {3, 3, 0}}}};
AllocatorComponent allocator_component{.header = {.framework = {{"allocator"}, {2, 0, 0}}}};
Transport* transport = nullptr;  // stays, as sessions may start MPI again

// Open MPI's own way for a rank to reach itself would not wake a thread that sleeps in ferry.
bool carries_own_messages = false;
constexpr std::uint32_t above_open_mpis_own = 64 * 1024 + 1;

Matcher ob1;

int add_communicator(Communicator* communicator) {
  const int status = ob1.add_communicator(communicator);
  if (status == success) transport->early_fragments().note_added(communicator);
  return status;
}

int remove_communicator(Communicator* communicator) {
  transport->early_fragments().note_removed(communicator);
  forget_receivers(communicator);
  return ob1.remove_communicator(communicator);
}

// Each start of MPI fills in the calls anew, after it starts the transport and before it adds
// peers.
void watch_communicators() {
  if (library.matcher->add_communicator == add_communicator) return;
  ob1 = *library.matcher;
  library.matcher->add_communicator = add_communicator;
  library.matcher->remove_communicator = remove_communicator;
  if (!is_open_mpi_6 && !carries_own_messages) watch_sends_ahead(*library.matcher, *transport);
}

int add_peers(Module*, std::size_t count, Process** processes, Peer* peers, void* reachable) {
  watch_communicators();
  for (std::size_t index = 0; index < count; ++index) {
    if (processes[index]->rank == Endpoint::instance().rank() && !carries_own_messages) continue;
    peers[index] = peer_of(processes[index]->rank);
    for (std::size_t bit = 0; reachable != nullptr && bit < bits_per_peer; ++bit)
      library.set_bit(reachable, static_cast<int>(index * bits_per_peer + bit));
  }
  return success;
}

int send_now(Module*, Peer peer, Convertor* source, void* header, std::size_t header_bytes,
             std::size_t bytes, std::uint8_t /*order*/, std::uint32_t flags, std::uint8_t kind,
             Descriptor** instead) {
  const ByteView front(static_cast<const std::byte*>(header), header_bytes);
  if (transport->try_send_now(peer, front, source, bytes, kind)) return success;
  if (instead != nullptr) *instead = transport->new_fragment(header_bytes + bytes, flags);
  return busy;
}

int read(Module*, Peer peer, void* address, std::uint64_t remote_address, void* /*key*/,
         void* /*remote_key*/, std::size_t bytes, int /*flags*/, int /*order*/,
         ReadCallback* call_back, void* context, void* data) {
  transport->begin_read(peer, remote_address, {static_cast<std::byte*>(address), bytes},
                        {call_back, context, data});
  return success;
}

void set_limits(Module& module) {
  module.exclusivity = carries_own_messages ? above_open_mpis_own : 0;
  module.flags = Module::can_send | Module::can_read;
  module.eager_bytes_max = module.rendezvous_first_bytes = 64 * kibibyte;  // as on its own TCP
  module.fragment_bytes_max = Transport::fragment_bytes;
  module.read_bytes_max = 1024 * mebibyte;
  module.write_pipeline_bytes.fill(PTRDIFF_MAX);  // never
}

void connect_calls(Module& module) {
  module.add_peers = add_peers;
  module.remove_peers = [](Module*, std::size_t, Process**, Peer*) { return success; };
  module.finalize = [](Module*) { return success; };
  module.dump = [](Module*, Peer, int) {};
  module.allocate = [](Module*, Peer, std::uint8_t, std::size_t bytes, std::uint32_t flags) {
    return transport->new_fragment(bytes, flags);
  };
  module.release = [](Module*, Descriptor* descriptor) {
    transport->delete_fragment(descriptor);
    return success;
  };
  module.pack = [](Module*, Peer, Convertor* source, std::uint8_t, std::size_t header_bytes,
                   std::size_t* bytes, std::uint32_t flags) {
    return transport->packed(source, header_bytes, *bytes, flags);
  };
  module.send = [](Module*, Peer peer, Descriptor* descriptor, std::uint8_t kind) {
    return transport->send_fragment(peer, descriptor, kind);
  };
  module.send_now = send_now;
  module.read = read;
}

Module** start(int* module_count, bool /*progress_thread*/, bool threads) {
  carries_own_messages = threads;
  if (transport == nullptr) transport = new Transport(library);
  transport->component = &component;
  set_limits(*transport);
  connect_calls(*transport);
  pmi::note_channels_found();
  auto* const modules = static_cast<Module**>(std::malloc(sizeof(Module*)));  // Open MPI frees it
  FERRY_CHECK(modules != nullptr);
  *modules = transport;
  *module_count = 1;
  return modules;
}

// A build for debugging has more fields.
bool has_size(const char* class_name, std::size_t bytes) {
  const auto* const found = find_next<Class>(class_name);
  return found != nullptr && found->instance_bytes == bytes;
}

// It stays for the life of the process.
struct ComponentList {
  ComponentHeader* own = nullptr;
  std::vector<void*> all;
};

void add_to(Framework& framework, ComponentHeader& header, ComponentList& list) {
  std::string_view(protocol::provider_name)
      .copy(header.component.name.data(), header.component.name.size() - 1);
  auto& [own, all] = list;
  own = &header;
  all.push_back(is_open_mpi_6 ? static_cast<void*>(&own) : own);
  for (void** each = framework.built_in_components; all.back() != nullptr; ++each) {
    all.push_back(each != nullptr ? *each : nullptr);
  }
  framework.built_in_components = all.data();
}

}  // namespace

bool add_component(std::string_view version) {
  // The second release candidate, which Debian has packaged, still has the transports of 5.
  if (is_open_mpi_6 && !version.starts_with("Open MPI v6.0.0rc2")) {
    bits_per_peer = 2;
    component.header.framework.version = {3, 4, 0};
  }
  auto* const framework = find_next<Framework>("opal_btl_base_framework");
  auto* const allocators = find_next<Framework>("opal_allocator_base_framework");
  if (framework == nullptr || allocators == nullptr ||
      !has_size("opal_list_item_t_class", sizeof(ListItem)) ||
      !has_size("mca_btl_base_descriptor_t_class", sizeof(Descriptor))) {
    return false;
  }
  library.handlers = find_next<Handler>("mca_btl_base_active_message_trigger");
  library.pack = find_next<std::remove_pointer_t<decltype(library.pack)>>("opal_convertor_pack");
  library.set_bit = find_next<int(void*, int)>("opal_bitmap_set_bit");
  library.matcher = find_next<Matcher>("mca_pml");
  library.communicators = find_next_symbol("ompi_comm_hash");
  library.look_up =
      find_next<std::remove_pointer_t<decltype(library.look_up)>>("opal_hash_table_get_value_ptr");
  component.start = start;
  component.progress = [] { return transport->progress(); };
  allocator_component.start = [](bool, void*, void*, void*) { return &unexpected_allocator(); };
  static auto& lists = *new std::array<ComponentList, 2>;
  add_to(*framework, component.header, lists[0]);
  add_to(*allocators, allocator_component.header, lists[1]);
  return true;
}

bool add_window_component() {
  auto* const framework = find_next<Framework>("ompi_osc_base_framework");
  const std::size_t window_bytes = is_open_mpi_6 ? window_bytes_of_6 : window_bytes_of_5;
  if (framework == nullptr || !has_size("ompi_win_t_class", window_bytes)) return false;
  static auto& list = *new ComponentList;
  add_to(*framework, window_component(window_bytes), list);
  return true;
}

}  // namespace ferry::rank::mpi::open_mpi_5
