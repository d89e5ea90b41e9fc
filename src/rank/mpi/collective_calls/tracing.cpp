// Watches the MPI library reduce. Each element is the number of a term, and at first that of a
// rank. The operation gives each pair of terms a new number, and notes the pair.
#include <cstring>
#include <utility>

#include "rank/mpi/collective_calls/reduction.h"
#include "rank/mpi/one_sided/communicators.h"

namespace ferry::rank::mpi::collective_calls {
namespace {

using collectives::Order;
using collectives::Tree;
using Term = std::uint32_t;
using Pair = std::pair<Term, Term>;

// They bound the memory and the time for an order.
constexpr std::size_t entries_max = 1 << 18;
constexpr int depth_max = 512;

// The terms that this rank has made. The one at `index` is (index + 1) * ranks + rank.
struct Notebook {
  Term term_for(Pair pair) {
    const auto [entry, is_new] = terms.try_emplace(pair, (pairs.size() + 1) * ranks + rank);
    if (is_new) pairs.push_back(pair);
    return entry->second;
  }

  int ranks;
  int rank;
  std::size_t element_bytes;
  std::vector<Pair> pairs;
  std::map<Pair, Term> terms;
};
constinit thread_local Notebook* notebook = nullptr;

Term load_term(const std::byte* element) {
  Term term = 0;
  std::memcpy(&term, element, sizeof term);
  return term;
}

void note_operation(const std::byte* in, std::byte* in_and_out, const int* count,
                    const void* /*type*/) {
  std::optional<Pair> last;
  Term term = 0;
  for (std::size_t at = 0; notebook != nullptr && at < *count * notebook->element_bytes;
       at += notebook->element_bytes) {
    const Pair pair{load_term(in + at), load_term(in_and_out + at)};
    if (pair != last) term = notebook->term_for(last.emplace(pair));
    std::memcpy(in_and_out + at, &term, sizeof term);
  }
}

// Elements of the result that have one term.
struct Run {
  std::uint32_t end;
  Term term;
};

std::vector<Run> reduce_terms(const Communicator& communicator, Reduction& reduction,
                              Notebook& own) {
  const std::size_t stride = reduction.element_bytes / sizeof(Term);
  const std::vector<Term> in(reduction.count * stride, communicator.rank);
  std::vector<Term> out(reduction.own_count * stride + 1);
  reduction.operation = 0;
  FERRY_MPI(_Op_create, note_operation, /*commutes*/ 1, &reduction.operation);
  notebook = &own;
  call_library(communicator, reduction, in.data(), out.data());
  notebook = nullptr;
  FERRY_MPI(_Op_free, &reduction.operation);
  std::vector<Run> runs;
  for (Address index = 0; index < reduction.own_count; ++index) {
    if (runs.empty() || runs.back().term != out[index * stride])
      runs.push_back({0, out[index * stride]});
    runs.back().end = static_cast<std::uint32_t>(reduction.own_first + index + 1);
  }
  return runs;
}

// By rank. All are empty if there are too many.
template <class Value>
std::vector<std::vector<Value>> gather_lists(const Communicator& communicator,
                                             std::vector<Value> own) {
  const std::vector<std::size_t> sizes =
      one_sided::gather_from_all(own.size(), communicator.handle);
  std::vector<std::vector<Value>> lists(sizes.size());
  const std::size_t longest = std::ranges::max(sizes);
  if (longest * sizes.size() > entries_max) return lists;
  own.resize(longest);
  std::vector<Value> all(longest * sizes.size());
  const auto bytes = static_cast<int>(longest * sizeof(Value));
  FERRY_MPI(_Allgather, own.data(), bytes, library.byte_type, all.data(), bytes, library.byte_type,
            communicator.handle);
  for (std::size_t rank = 0; rank < sizes.size(); ++rank)
    lists[rank].assign(all.data() + rank * longest, all.data() + rank * longest + sizes[rank]);
  return lists;
}

// Makes one node of all the terms that differ only in who has made them, or in which of two
// operands came first. The first nodes are the ranks.
class Forest {
 public:
  explicit Forest(std::vector<std::vector<Pair>> pairs) : pairs_(std::move(pairs)) {
    for (Term rank = 0; rank < pairs_.size(); ++rank)
      nodes_.push_back({.leaves = 1, .lowest_rank = rank});
  }

  // Empty unless each element is the sum of every rank's, once.
  Order order_of(std::span<const Run> runs, std::size_t element_bytes) {
    Order order;
    std::optional<Term> last;
    for (const Run& run : runs) {
      const std::optional<Term> node = node_of(run.term, 0);
      if (!node || order.size() * pairs_.size() > entries_max) return {};
      if (std::exchange(last, node) != node) {
        write(*node, order.emplace_back().tree);
        if (!has_each_rank_once(order.back().tree)) return {};
      }
      order.back().end_offset = &run == &runs.back() ? SIZE_MAX : run.end * element_bytes;
    }
    return order;
  }

 private:
  struct Node {
    Pair children;
    std::size_t leaves;
    Term lowest_rank;

    bool goes_before(const Node& other) const {
      return std::tie(other.leaves, lowest_rank) < std::tie(leaves, other.lowest_rank);
    }
  };

  std::optional<Term> node_of(Term term, int depth) {
    if (term < pairs_.size()) return term;
    if (const auto known = by_term_.find(term); known != by_term_.end()) return known->second;
    const std::vector<Pair>& makers = pairs_[term % pairs_.size()];
    const std::size_t index = term / pairs_.size() - 1;
    if (index >= makers.size() || depth == depth_max) return std::nullopt;
    const std::optional<Term> first = node_of(makers[index].first, depth + 1);
    const std::optional<Term> second = first ? node_of(makers[index].second, depth + 1) : first;
    if (!first || !second || nodes_[*first].leaves + nodes_[*second].leaves > pairs_.size())
      return std::nullopt;
    return by_term_[term] = join(*first, *second);
  }

  Term join(Term first, Term second) {
    if (nodes_[second].goes_before(nodes_[first])) std::swap(first, second);
    const auto [entry, is_new] = by_children_.try_emplace({first, second}, nodes_.size());
    if (is_new) {
      nodes_.push_back({entry->first, nodes_[first].leaves + nodes_[second].leaves,
                        std::min(nodes_[first].lowest_rank, nodes_[second].lowest_rank)});
    }
    return entry->second;
  }

  void write(Term node, Tree& tree) const {
    if (node < pairs_.size()) return tree.push_back(static_cast<int>(node));
    write(nodes_[node].children.first, tree);
    write(nodes_[node].children.second, tree);
    tree.push_back(collectives::combine_two);
  }

  bool has_each_rank_once(Tree tree) const {
    std::erase(tree, collectives::combine_two);
    std::ranges::sort(tree);
    return tree.size() == pairs_.size() && std::ranges::adjacent_find(tree) == tree.end();
  }

  const std::vector<std::vector<Pair>> pairs_;  // by the rank that has made them
  std::vector<Node> nodes_;
  std::map<Term, Term> by_term_;
  std::map<Pair, Term> by_children_;
};

}  // namespace

void call_library(const Communicator& communicator, const Reduction& reduction, const void* in,
                  void* out) {
  const Handle type = reduction.type;
  const Handle operation = reduction.operation;
  const std::vector<int> counts(reduction.counts.begin(), reduction.counts.end());
  switch (reduction.function) {
    case Reduction::Function::allreduce:
      return void(
          FERRY_MPI(_Allreduce, in, out, reduction.count, type, operation, communicator.handle));
    case Reduction::Function::reduce:
      return void(FERRY_MPI(_Reduce, in, out, reduction.count, type, operation, reduction.root,
                            communicator.handle));
    case Reduction::Function::reduce_scatter_block:
      return void(FERRY_MPI(_Reduce_scatter_block, in, out, reduction.own_count, type, operation,
                            communicator.handle));
    case Reduction::Function::reduce_scatter:
      return void(
          FERRY_MPI(_Reduce_scatter, in, out, counts.data(), type, operation, communicator.handle));
  }
}

// In an allreduce, a rank whose own result has another order than rank 0's gives an empty one.
Order trace_order(const Communicator& communicator, Reduction reduction) {
  Notebook own{communicator.size, communicator.rank, reduction.element_bytes};
  const std::vector<Run> own_runs = reduce_terms(communicator, reduction, own);
  const bool repeats =
      reduction.function == Reduction::Function::allreduce && communicator.rank != 0;
  Forest forest(gather_lists(communicator, std::move(own.pairs)));
  std::vector<Run> runs;
  for (const std::vector<Run>& list :
       gather_lists(communicator, repeats ? std::vector<Run>() : own_runs))
    runs.insert(runs.end(), list.begin(), list.end());
  const Order order = forest.order_of(runs, reduction.element_bytes);
  return repeats && order != forest.order_of(own_runs, reduction.element_bytes) ? Order() : order;
}

}  // namespace ferry::rank::mpi::collective_calls
