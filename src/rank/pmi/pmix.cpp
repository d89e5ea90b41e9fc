#include "rank/pmi/pmix.h"

#include <fmt/ranges.h>
#include <pmix.h>

#include <set>

#include "rank/endpoint.h"
#include "rank/export.h"
#include "rank/pmi/placement.h"
#include "rank/pmi/start_up.h"
#include "rank/pmi/store.h"
#include "rank/symbols.h"

#define FERRY_REAL(function) find_next<decltype(function)>(#function)

namespace ferry::rank::pmi {
namespace {

bool taken_over = false;
int users = 0;  // PMIx_Init and PMIx_Finalize nest

// Open MPI publishes strings, byte objects, and numbers, which lie at the start of the union.
std::string_view payload_of(const pmix_value_t& value) {
  if (value.type == PMIX_STRING) return {value.data.string, std::strlen(value.data.string) + 1};
  if (value.type == PMIX_BYTE_OBJECT) return {value.data.bo.bytes, value.data.bo.size};
  return {reinterpret_cast<const char*>(&value.data), sizeof(std::uint64_t)};
}

// In hexadecimal: four digits of type, then the payload.
std::string to_hex(pmix_data_type_t type, std::string_view payload) {
  std::string text = fmt::format("{:04x}", type);
  for (const unsigned char byte : payload) text += fmt::format("{:02x}", byte);
  return text;
}

std::string number_to_hex(pmix_data_type_t type, std::uint64_t number) {
  return to_hex(type, as_text(std::as_bytes(std::span(&number, 1))));
}

// The caller releases it with free().
pmix_value_t* value_from(const std::string& text) {
  const std::size_t bytes = (text.size() - 4) / 2;
  auto* value = static_cast<pmix_value_t*>(std::calloc(1, sizeof(pmix_value_t)));
  value->type = std::stoi(text.substr(0, 4), nullptr, 16);
  auto* payload = reinterpret_cast<char*>(&value->data);
  if (value->type == PMIX_STRING || value->type == PMIX_BYTE_OBJECT) {
    payload = static_cast<char*>(std::malloc(bytes));
    value->data.bo = {payload, bytes};  // a string is where a byte object's pointer is
  }
  for (std::size_t index = 0; index < bytes; ++index) {
    payload[index] = static_cast<char>(std::stoi(text.substr(4 + 2 * index, 2), nullptr, 16));
  }
  return value;
}

std::string key_for(pmix_rank_t rank, std::string_view key) {
  return fmt::format("{}-{}", key, rank);
}

// What a server would know.
void describe_job() {
  const Endpoint& endpoint = Endpoint::instance();
  const std::vector<Rank> neighbours = apparent_neighbours();
  const auto keep = [](pmix_rank_t rank, std::string_view key, std::string value) {
    Store::instance().keep(key_for(rank, key), std::move(value));
  };
  keep(PMIX_RANK_WILDCARD, PMIX_JOB_SIZE, number_to_hex(PMIX_UINT32, endpoint.size()));
  keep(endpoint.rank(), PMIX_APPNUM, number_to_hex(PMIX_UINT32, application_number()));
  keep(PMIX_RANK_WILDCARD, PMIX_LOCAL_SIZE, number_to_hex(PMIX_UINT32, neighbours.size()));
  keep(PMIX_RANK_WILDCARD, PMIX_LOCAL_PEERS,
       to_hex(PMIX_STRING, fmt::format("{}{}", fmt::join(neighbours, ","), '\0')));
  for (std::size_t index = 0; index < neighbours.size(); ++index) {
    keep(neighbours[index], PMIX_LOCAL_RANK, number_to_hex(PMIX_UINT16, index));
  }
  Store::instance().put(key_for(endpoint.rank(), PMIX_NODEID),
                        number_to_hex(PMIX_UINT32, apparent_nodes()[endpoint.rank()]));
}

// A server would assign the group a number. Instead, each member computes the same number from the
// group's name, its members, and how often they have made such a group before.
std::size_t number_for_group(std::string_view name, std::span<const pmix_proc_t> members) {
  static std::mutex mutex;
  static auto& times_made = *new std::map<std::size_t, std::uint64_t>;
  std::set<pmix_rank_t> ranks;
  for (const pmix_proc_t& member : members) ranks.insert(member.rank);
  const std::hash<std::string> hash;
  const std::size_t group = hash(fmt::format("{} {}", fmt::join(ranks, ","), name));
  const std::scoped_lock lock(mutex);
  return hash(fmt::format("{} {}", group, times_made[group]++));
}

// A program may also use PMIx by itself, before it starts MPI.
bool is_open_mpi_5_starting() {
  const auto* const state = find_next<const std::int32_t>("ompi_mpi_state");
  return state != nullptr && *state != 0 && find_next_symbol("ompi_mpi_instance_init") != nullptr;
}

}  // namespace

void take_over_pmix() {
  taken_over = true;
  describe_job();
}

FERRY_EXPORT pmix_status_t PMIx_Init(pmix_proc_t* self, pmix_info_t* info, std::size_t count) {
  if (!taken_over && is_open_mpi_5_starting()) stop_if_wrappers_were_missed();
  const pmix_status_t status = FERRY_REAL(PMIx_Init)(self, info, count);
  if (!taken_over || (status != PMIX_SUCCESS && status != PMIX_ERR_UNREACH)) return status;
  ++users;
  note_launcher_found();
  if (self == nullptr) return PMIX_SUCCESS;
  *self = {.rank = Endpoint::instance().rank()};
  job_name().copy(self->nspace, PMIX_MAX_NSLEN);
  return PMIX_SUCCESS;
}

FERRY_EXPORT pmix_status_t PMIx_Finalize(const pmix_info_t* info, std::size_t count) {
  if (taken_over && --users == 0) leave_job();
  return FERRY_REAL(PMIx_Finalize)(info, count);
}

FERRY_EXPORT pmix_status_t PMIx_Abort(int status, const char* message, pmix_proc_t* ranks,
                                      std::size_t count) {
  if (taken_over) abort_job(status);
  return FERRY_REAL(PMIx_Abort)(status, message, ranks, count);
}

FERRY_EXPORT pmix_status_t PMIx_Put(pmix_scope_t scope, const char* key, pmix_value_t* value) {
  if (!taken_over) return FERRY_REAL(PMIx_Put)(scope, key, value);
  Store::instance().put(key_for(Endpoint::instance().rank(), key),
                        to_hex(value->type, payload_of(*value)));
  return PMIX_SUCCESS;
}

FERRY_EXPORT pmix_status_t PMIx_Store_internal(const pmix_proc_t* owner, const char* key,
                                               pmix_value_t* value) {
  if (!taken_over) return FERRY_REAL(PMIx_Store_internal)(owner, key, value);
  Store::instance().keep(key_for(owner->rank, key), to_hex(value->type, payload_of(*value)));
  return PMIX_SUCCESS;
}

FERRY_EXPORT pmix_status_t PMIx_Get(const pmix_proc_t* owner, const char* key,
                                    const pmix_info_t* info, std::size_t count,
                                    pmix_value_t** value) {
  if (!taken_over) return FERRY_REAL(PMIx_Get)(owner, key, info, count, value);
  if (owner == nullptr || key == nullptr) return PMIX_ERR_NOT_FOUND;
  const std::optional<std::string> text = Store::instance().get(key_for(owner->rank, key));
  if (!text) return PMIX_ERR_NOT_FOUND;
  *value = value_from(*text);
  return PMIX_SUCCESS;
}

FERRY_EXPORT pmix_status_t PMIx_Fence(const pmix_proc_t* ranks, std::size_t rank_count,
                                      const pmix_info_t* info, std::size_t count) {
  if (!taken_over) return FERRY_REAL(PMIx_Fence)(ranks, rank_count, info, count);
  if (ranks != nullptr) refuse_dynamic_processes();
  Store::instance().barrier(keep_library_going);
  return PMIX_SUCCESS;
}

FERRY_EXPORT pmix_status_t PMIx_Fence_nb(const pmix_proc_t* ranks, std::size_t rank_count,
                                         const pmix_info_t* info, std::size_t count,
                                         pmix_op_cbfunc_t done, void* context) {
  if (!taken_over) return FERRY_REAL(PMIx_Fence_nb)(ranks, rank_count, info, count, done, context);
  const pmix_status_t status = PMIx_Fence(ranks, rank_count, info, count);
  done(status, context);
  return status;
}

FERRY_EXPORT pmix_status_t PMIx_Group_construct(const char* name, const pmix_proc_t* members,
                                                std::size_t member_count, const pmix_info_t* info,
                                                std::size_t count, pmix_info_t** results,
                                                std::size_t* result_count) {
  if (!taken_over) {
    return FERRY_REAL(PMIx_Group_construct)(name, members, member_count, info, count, results,
                                            result_count);
  }
  auto* const result = static_cast<pmix_info_t*>(std::calloc(1, sizeof(pmix_info_t)));
  std::string_view(PMIX_GROUP_CONTEXT_ID).copy(result->key, PMIX_MAX_KEYLEN);
  result->value = {PMIX_SIZE, {.size = number_for_group(name, {members, member_count})}};
  *results = result;
  *result_count = 1;
  return PMIX_SUCCESS;
}

FERRY_EXPORT pmix_status_t PMIx_Group_destruct(const char* name, const pmix_info_t* info,
                                               std::size_t count) {
  return taken_over ? PMIX_SUCCESS : FERRY_REAL(PMIx_Group_destruct)(name, info, count);
}

}  // namespace ferry::rank::pmi
