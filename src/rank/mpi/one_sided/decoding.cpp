#include "rank/mpi/one_sided/decoding.h"

#include <fmt/core.h>

#include <mutex>
#include <unordered_map>

#include "rank/mpi/one_sided/elements.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi::one_sided {
namespace {

using window::Datatype;
using window::Element;
using window::Layout;
using window::LayoutPtr;

// The same order in both families. No library reports those with an old, narrow stride.
enum class Combiner {
  named,
  duplicate,
  contiguous,
  vector,
  byte_vector = 5,
  indexed,
  byte_indexed = 8,
  indexed_block,
  structure = 11,
  subarray,
  distributed_array,
  f90_real,
  f90_complex,
  f90_integer,
  resized,
  byte_indexed_block,
};

// The standard ABI has no numbers for those old ones.
Combiner combiner_of(int number) {
  int place = number - library.first_combiner;
  if (library.abi == Abi::standard) {
    constexpr int byte_indexed_block = 8;
    if (place == byte_indexed_block) return Combiner::byte_indexed_block;
    for (const int unused : {4, 7, 18}) place += place >= unused ? 1 : 0;
  }
  return static_cast<Combiner>(place);
}

struct Envelope {
  Address integers = 0;
  Address addresses = 0;
  Address large_counts = 0;
  Address types = 0;
  Combiner combiner{};
};

bool has_large_counts() {
  static const bool has = find_next_symbol("PMPI_Type_get_envelope_c") != nullptr;
  return has;
}

// The plain call writes ints, which fill the low halves.
Envelope envelope_of(Handle type) {
  Envelope found;
  int combiner = library.first_combiner;  // the call fails for a named type that the library lacks
  if (has_large_counts()) {
    FERRY_MPI(_Type_get_envelope_c, type, &found.integers, &found.addresses, &found.large_counts,
              &found.types, &combiner);
  } else {
    FERRY_MPI(_Type_get_envelope, type, &found.integers, &found.addresses, &found.types, &combiner);
  }
  found.combiner = combiner_of(combiner);
  return found;
}

bool is_f90(Combiner combiner) {
  return combiner >= Combiner::f90_real && combiner <= Combiner::f90_integer;
}

// The arguments that a datatype was made with, to be taken in their order.
class Arguments {
 public:
  Arguments(Handle type, const Envelope& envelope)
      : integers_(envelope.integers),
        addresses_(envelope.addresses),
        large_counts_(envelope.large_counts),
        handles_(envelope.types * library.handle_bytes()) {
    if (has_large_counts()) {
      FERRY_MPI(_Type_get_contents_c, type, envelope.integers, envelope.addresses,
                envelope.large_counts, envelope.types, integers_.data(), addresses_.data(),
                large_counts_.data(), handles_.data());
    } else {
      FERRY_MPI(_Type_get_contents, type, envelope.integers, envelope.addresses, envelope.types,
                integers_.data(), addresses_.data(), handles_.data());
    }
  }
  Arguments(const Arguments&) = delete;
  ~Arguments() {
    for (std::size_t index = 0; index < type_count(); ++index) {
      if (Handle each = type(index); !is_predefined(each)) FERRY_MPI(_Type_free, &each);
    }
  }

  std::size_t type_count() const { return handles_.size() / library.handle_bytes(); }
  Handle type(std::size_t index) const {
    return library.load(&handles_.at(index * library.handle_bytes()));
  }

  // A datatype that was made with large counts has all its counts and addresses among those.
  Address integer() { return integers_.at(integers_taken_++); }
  Address count() { return large_counts_.empty() ? integer() : large_counts_.at(others_taken_++); }
  Address address() {
    return (large_counts_.empty() ? addresses_ : large_counts_).at(others_taken_++);
  }

  std::vector<Address> several(Address number, Address (Arguments::*take)()) {
    std::vector<Address> values(number);
    for (Address& value : values) value = (this->*take)();
    return values;
  }

 private:
  std::vector<int> integers_;
  std::vector<Address> addresses_;
  std::vector<Address> large_counts_;
  Bytes handles_;
  std::size_t integers_taken_ = 0;
  std::size_t others_taken_ = 0;
};

Address extent_of(Handle type) {
  Address lower_bound = 0;
  Address extent = 0;
  FERRY_MPI(_Type_get_extent, type, &lower_bound, &extent);
  return extent;
}

// Only a pair has a gap, which lies before its int.
Datatype decode_predefined(Handle type, Element::Kind kind) {
  int bytes = 0;
  Address start = 0;
  Address span = 0;
  FERRY_MPI(_Type_size, type, &bytes);
  FERRY_MPI(_Type_get_true_extent, type, &start, &span);
  const auto layout = std::make_shared<Layout>();
  const Address last_bytes = span > bytes && bytes > 0 ? sizeof(int) : 0;
  layout->append_block(0, bytes - last_bytes);
  layout->append_block(span - last_bytes, last_bytes);
  return {layout, extent_of(type), {kind, static_cast<std::uint8_t>(std::max(bytes, 1))}};
}

// By the name that it had when it was first seen, since the program may give it another.
Element::Kind kind_of_named(Handle type) {
  static std::mutex mutex;
  static auto& kinds = *new std::unordered_map<Handle, Element::Kind>;
  std::array<char, 256> name{};  // more than any MPI_MAX_OBJECT_NAME
  int length = 0;
  FERRY_MPI(_Type_get_name, type, name.data(), &length);
  const std::scoped_lock lock(mutex);
  return kinds.emplace(type, kind_of_datatype(name.data())).first->second;
}

Element::Kind kind_of_f90(Combiner combiner, Arguments& arguments) {
  if (combiner == Combiner::f90_integer) return Element::Kind::signed_integer;
  const Address digits = arguments.integer();
  const Address range = arguments.integer();
  const bool is_long_double = digits <= 18 && (digits > 15 || range > 307);
  if (combiner == Combiner::f90_real)
    return is_long_double ? Element::Kind::long_double : Element::Kind::real;
  return is_long_double ? Element::Kind::long_double_complex : Element::Kind::complex;
}

LayoutPtr repeated(const LayoutPtr& inner, Address offset, Address count, Address stride) {
  const auto layout = std::make_shared<Layout>();
  layout->append(inner, offset, count, stride);
  return layout;
}

LayoutPtr vector_of(const Datatype& old, Arguments& arguments, bool in_bytes) {
  const Address count = arguments.count();
  const LayoutPtr block = repeated(old.layout, 0, arguments.count(), old.extent);
  return repeated(block, 0, count, in_bytes ? arguments.address() : arguments.count() * old.extent);
}

LayoutPtr indexed(const Datatype& old, Arguments& arguments, bool in_bytes, bool one_length) {
  const Address count = arguments.count();
  const std::vector<Address> lengths = arguments.several(one_length ? 1 : count, &Arguments::count);
  const auto layout = std::make_shared<Layout>();
  for (Address block = 0; block < count; ++block) {
    const Address offset = in_bytes ? arguments.address() : arguments.count() * old.extent;
    layout->append(old.layout, offset, lengths[one_length ? 0 : block], old.extent);
  }
  return layout;
}

Datatype structure(Arguments& arguments, Address extent) {
  const std::vector<Address> lengths = arguments.several(arguments.count(), &Arguments::count);
  const auto layout = std::make_shared<Layout>();
  std::optional<Element> element;
  std::optional<Datatype> member;
  for (std::size_t index = 0; index < lengths.size(); ++index) {
    if (index == 0 || arguments.type(index) != arguments.type(index - 1))
      member = decode(arguments.type(index));
    layout->append(member->layout, arguments.address(), lengths[index], member->extent);
    if (member->bytes > 0 && lengths[index] > 0)
      element = element.value_or(member->element) == member->element ? member->element : Element();
  }
  return {layout, extent, element.value_or(Element())};
}

// In one dimension of an array: `length` elements from `first` on, and again in each period.
struct Selection {
  Address size;
  Address first;
  Address length;
  Address period;
};

LayoutPtr array_of(const Datatype& old, std::vector<Selection> dimensions, Address order) {
  if (order == library.order_c) std::ranges::reverse(dimensions);
  LayoutPtr inner = old.layout;
  Address stride = old.extent;
  for (const auto& [size, first, length, period] : dimensions) {
    const Address whole = size < first + length ? 0 : (size - first - length) / period + 1;
    const Address rest = first + whole * period;
    const auto layout = std::make_shared<Layout>();
    layout->append(repeated(inner, 0, length, stride), first * stride, whole, period * stride);
    if (rest < size) layout->append(inner, rest * stride, size - rest, stride);
    inner = layout;
    stride *= size;
  }
  return inner;
}

LayoutPtr subarray(const Datatype& old, Arguments& arguments) {
  std::vector<Selection> dimensions(arguments.integer());
  for (Selection& each : dimensions) each.size = arguments.count();
  for (Selection& each : dimensions) each.length = arguments.count();
  for (Selection& each : dimensions) each.first = arguments.count();
  for (Selection& each : dimensions) each.period = each.size + 1;
  return array_of(old, std::move(dimensions), arguments.integer());
}

// The grid of processes is always in C's order.
LayoutPtr distributed_array(const Datatype& old, Arguments& arguments) {
  Address processes_after = arguments.integer();
  const Address rank = arguments.integer();
  std::vector<Selection> dimensions(arguments.integer());
  for (Selection& each : dimensions) each.size = arguments.count();
  const auto ways = arguments.several(std::ssize(dimensions), &Arguments::integer);
  const auto lengths = arguments.several(std::ssize(dimensions), &Arguments::integer);
  for (std::size_t index = 0; index < dimensions.size(); ++index) {
    auto& [size, first, length, period] = dimensions[index];
    const Address processes = arguments.integer();
    processes_after /= processes;
    const bool is_cyclic = ways[index] == library.distribute_cyclic;
    const bool is_given =
        lengths[index] != library.default_block && ways[index] != library.distribute_none;
    length = is_given ? lengths[index] : is_cyclic ? 1 : (size + processes - 1) / processes;
    first = rank / processes_after % processes * length;
    period = std::max<Address>(1, processes * length);
  }
  return array_of(old, std::move(dimensions), arguments.integer());
}

LayoutPtr combine(Combiner combiner, const Datatype& old, Arguments& arguments) {
  using enum Combiner;
  switch (combiner) {
    case duplicate:
    case resized:
      return old.layout;
    case contiguous:
      return repeated(old.layout, 0, arguments.count(), old.extent);
    case vector:
    case byte_vector:
      return vector_of(old, arguments, combiner == byte_vector);
    case indexed:
    case byte_indexed:
      return one_sided::indexed(old, arguments, combiner == byte_indexed, false);
    case indexed_block:
    case byte_indexed_block:
      return one_sided::indexed(old, arguments, combiner == byte_indexed_block, true);
    case subarray:
      return one_sided::subarray(old, arguments);
    case distributed_array:
      return one_sided::distributed_array(old, arguments);
    default:
      pmi::refuse(fmt::format("a one-sided call has a datatype with the unknown combiner {}",
                              static_cast<int>(combiner) + library.first_combiner));
  }
}

}  // namespace

bool is_predefined(Handle type) {
  const Combiner combiner = envelope_of(type).combiner;
  return combiner == Combiner::named || is_f90(combiner);
}

bool is_plain_array(Handle type) {
  const Envelope envelope = envelope_of(type);
  if (envelope.combiner == Combiner::duplicate || envelope.combiner == Combiner::contiguous)
    return is_plain_array(Arguments(type, envelope).type(0));
  int bytes = 0;
  return envelope.combiner == Combiner::named && FERRY_MPI(_Type_size, type, &bytes) == 0 &&
         bytes == extent_of(type);
}

void note_first_name(Handle type) {
  if (envelope_of(type).combiner == Combiner::named) kind_of_named(type);
}

Datatype decode(Handle type) {
  const Envelope envelope = envelope_of(type);
  if (envelope.combiner == Combiner::named) return decode_predefined(type, kind_of_named(type));
  Arguments arguments(type, envelope);
  if (is_f90(envelope.combiner))
    return decode_predefined(type, kind_of_f90(envelope.combiner, arguments));
  if (envelope.combiner == Combiner::structure) return structure(arguments, extent_of(type));
  const Datatype old = decode(arguments.type(0));
  return {combine(envelope.combiner, old, arguments), extent_of(type), old.element};
}

}  // namespace ferry::rank::mpi::one_sided
