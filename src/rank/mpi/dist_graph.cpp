#include "rank/mpi/dist_graph.h"

#include <atomic>
#include <cstdint>
#include <numeric>
#include <optional>
#include <vector>

#include "rank/export.h"
#include "rank/mpi/one_sided/library.h"

namespace ferry::rank::mpi {
namespace {

using one_sided::Handle;
using one_sided::library;
using Create = int(Handle, int, const int*, const int*, const int*, const int*, Handle, int, void*);

std::atomic<bool> is_taken_over = false;

template <class... Arguments>
int call(const char* name, Arguments... arguments) {
  return find_next<int(Arguments...)>(name)(arguments...);
}

// MPI_UNWEIGHTED and MPI_WEIGHTS_EMPTY are variables in MPICH's own ABI.
const int* special_weights(const char* name, Handle standard) {
  if (library.abi == one_sided::Abi::standard) return reinterpret_cast<const int*>(standard);
  return *find_next<const int*>(name);
}

// The edges that one caller names.
struct Named {
  int count = 0;
  const int* sources = nullptr;
  const int* degrees = nullptr;
  const int* destinations = nullptr;
  const int* weights = nullptr;

  bool is_weighted() const { return weights != special_weights("MPI_UNWEIGHTED", 10); }
};

// An edge, as the rank at one of its ends learns of it.
struct End {
  int is_incoming = 0;
  int neighbour = 0;
  int weight = 0;
};
constexpr int ints_in_end = sizeof(End) / sizeof(int);

using EndsByRank = std::vector<std::vector<End>>;

// Nothing if an argument is invalid.
std::optional<EndsByRank> sort_by_rank(const Named& named, int size) {
  const auto is_rank = [&](int rank) { return rank >= 0 && rank < size; };
  const bool is_weighted = named.is_weighted();
  if (named.count < 0) return std::nullopt;
  if (named.count > 0 && (named.sources == nullptr || named.degrees == nullptr))
    return std::nullopt;
  EndsByRank ends(size);
  for (int i = 0, edge = 0; i < named.count; ++i) {
    const int source = named.sources[i];
    if (!is_rank(source) || named.degrees[i] < 0) return std::nullopt;
    for (const int last = edge + named.degrees[i]; edge < last; ++edge) {
      if (named.destinations == nullptr || named.weights == nullptr) return std::nullopt;
      const int destination = named.destinations[edge];
      const int weight = is_weighted ? named.weights[edge] : 0;
      if (!is_rank(destination) || weight < 0) return std::nullopt;
      ends[source].push_back({0, destination, weight});
      ends[destination].push_back({1, source, weight});
    }
  }
  return ends;
}

// One more than there are counts: the last is their sum.
std::vector<int> offsets_of(const std::vector<int>& counts) {
  std::vector<int> offsets(counts.size() + 1);
  std::partial_sum(counts.begin(), counts.end(), offsets.begin() + 1);
  return offsets;
}

// These return MPI's error code.
int exchange(Handle communicator, const EndsByRank& ends, std::vector<End>& own) {
  std::vector<End> sent;
  std::vector<int> sent_counts;
  for (const std::vector<End>& list : ends) {
    sent.insert(sent.end(), list.begin(), list.end());
    sent_counts.push_back(static_cast<int>(list.size()) * ints_in_end);
  }
  std::vector<int> own_counts(ends.size());
  if (const int error = call("PMPI_Alltoall", sent_counts.data(), 1, library.int_type,
                             own_counts.data(), 1, library.int_type, communicator))
    return error;
  const std::vector<int> own_offsets = offsets_of(own_counts);
  own.resize(own_offsets.back() / ints_in_end);
  // MPICH rejects two null buffers as aliases of each other.
  sent.emplace_back();
  return call("PMPI_Alltoallv", sent.data(), sent_counts.data(), offsets_of(sent_counts).data(),
              library.int_type, own.data(), own_counts.data(), own_offsets.data(), library.int_type,
              communicator);
}

struct Neighbours {
  std::vector<int> ranks;
  std::vector<int> weights;

  int count() const { return static_cast<int>(ranks.size()); }
  const int* weights_like(const Named& named) const {
    if (!named.is_weighted()) return named.weights;
    return weights.empty() ? special_weights("MPI_WEIGHTS_EMPTY", 11) : weights.data();
  }
};

// The library reports invalid arguments in its own way.
int create(Create* original, Handle communicator, const Named& named, Handle info, int reorder,
           void* graph) {
  int size = 0;
  const bool is_own = is_taken_over && one_sided::take_over_windows();
  if (is_own) {
    if (const int error = call("PMPI_Comm_size", communicator, &size)) return error;
  }
  const std::optional<EndsByRank> ends = is_own ? sort_by_rank(named, size) : std::nullopt;
  if (!ends) {
    return original(communicator, named.count, named.sources, named.degrees, named.destinations,
                    named.weights, info, reorder, graph);
  }
  std::vector<End> own;
  if (const int error = exchange(communicator, *ends, own)) return error;
  Neighbours in;
  Neighbours out;
  for (const End& end : own) {
    Neighbours& side = end.is_incoming != 0 ? in : out;
    side.ranks.push_back(end.neighbour);
    side.weights.push_back(end.weight);
  }
  return call("PMPI_Dist_graph_create_adjacent", communicator, in.count(), in.ranks.data(),
              in.weights_like(named), out.count(), out.ranks.data(), out.weights_like(named), info,
              reorder, graph);
}

}  // namespace

void take_over_dist_graph_create() {
  is_taken_over = true;
}

#define FERRY_DIST_GRAPH_CREATE(name)                                                             \
  FERRY_EXPORT int name(Handle communicator, int count, const int* sources, const int* degrees,   \
                        const int* destinations, const int* weights, Handle info, int reorder,    \
                        void* graph) {                                                            \
    static Create* const original = find_next<Create>(#name);                                     \
    return create(original, communicator, {count, sources, degrees, destinations, weights}, info, \
                  reorder, graph);                                                                \
  }

FERRY_DIST_GRAPH_CREATE(MPI_Dist_graph_create)
FERRY_DIST_GRAPH_CREATE(PMPI_Dist_graph_create)

}  // namespace ferry::rank::mpi
