#include "rank/mpi/open_mpi_5/sends_ahead.h"

#include <cstdlib>
#include <map>

#include "protocol/submitted_job.h"
#include "rank/neighbours.h"

namespace ferry::rank::mpi::open_mpi_5 {
namespace {

decltype(Matcher::begin_send) ob1s_begin_send = nullptr;
Transport* watched_transport = nullptr;

// By communicator and the rank in it, as a send's first fragment has shown.
std::map<std::pair<const Communicator*, int>, bool>& goes_to_neighbour() {
  static auto& known = *new std::map<std::pair<const Communicator*, int>, bool>;
  return known;
}

std::string_view users_setting(const std::string& name) {
  return std::getenv((protocol::former_value_prefix + name).c_str()) ?: "";
}

// Whether mpirun would use its shared memory, with the default limit.
bool has_default_limit() {
  const std::string_view transports = users_setting("OMPI_MCA_btl");
  const std::string_view matcher = users_setting("OMPI_MCA_pml");
  const auto allows = [](std::string_view list, bool is_named) {
    return list.empty() || is_named != list.starts_with('^');
  };
  return allows(transports, transports.find("sm") != transports.npos ||
                                transports.find("vader") != transports.npos) &&
         allows(matcher, matcher.find("ob1") != matcher.npos) &&
         std::getenv("OMPI_MCA_btl_sm_eager_limit") == nullptr &&
         std::getenv("OMPI_MCA_btl_vader_eager_limit") == nullptr;
}

// ob1 reads the limit anew for each send.
int begin_send_ahead(const Communicator* communicator, int peer, auto begin) {
  const auto known = goes_to_neighbour().find({communicator, peer});
  if (known == goes_to_neighbour().end()) {
    last_receiver = any_rank;
    const int status = begin();
    if (last_receiver != any_rank)
      goes_to_neighbour()[{communicator, peer}] = is_neighbour(last_receiver);
    return status;
  }
  if (!known->second) return begin();
  const std::size_t usual_bytes =
      std::exchange(watched_transport->eager_bytes_max, buffered_for_neighbours_bytes_max);
  const int status = begin();
  watched_transport->eager_bytes_max = usual_bytes;
  return status;
}

int begin_send(const void* buffer, std::size_t count, void* type, int peer, int tag, int mode,
               Communicator* communicator, void** request) {
  const auto begin = [&] {
    return ob1s_begin_send(buffer, count, type, peer, tag, mode, communicator, request);
  };
  return watched_transport->has_room() ? begin() : begin_send_ahead(communicator, peer, begin);
}

}  // namespace

void watch_sends_ahead(Matcher& matcher, Transport& transport) {
  if (!has_default_limit()) return;
  watched_transport = &transport;
  ob1s_begin_send = std::exchange(matcher.begin_send, begin_send);
}

void forget_receivers(const Communicator* communicator) {
  std::erase_if(goes_to_neighbour(),
                [&](const auto& each) { return each.first.first == communicator; });
}

}  // namespace ferry::rank::mpi::open_mpi_5
