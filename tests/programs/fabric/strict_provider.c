// A libfabric provider for tests. It has the hardest rule of each real provider, and aborts on a
// breach.
//
//   efa-direct   messages of 8 KiB at most, in any order; registered buffers only; no inject
//   opx, efa     it overwrites 64 bytes at each context
//   cxi          a region must be bound to the endpoint and enabled, and is closed before it;
//   nothing
//                moves unless the queue is read
//   opx          it takes signals for good, and serves only a caller that needs no local peers
//   rxm          a send may return -FI_EAGAIN at any time
//   all          a send's buffer is read late; a send to an endpoint that has gone fails
//
// Packets travel on abstract Unix sockets, so it reaches only its own network namespace.
//
// While the file that STRICT_FAULT names exists, its first word is a fault of every endpoint:
// `drop` loses packets in silence, `refuse` takes no send, `reject` fails each call of fi_send(),
// `fail` fails each send later, and `break` fails the queue. With `reuse` each endpoint of a rank
// has the same name, and a peer keeps to the endpoint that had it when it was inserted.
#include <errno.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/providers/fi_prov.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#define RULE(x) \
  ((x) ? (void)0 : (fprintf(stderr, "strict provider: broken rule: %s\n", #x), abort()))
enum { MESSAGE_MAX = 8192, SENDS_MAX = 32, RECEIVES_MAX = 128, NAME_BYTES = 32, PEERS_MAX = 4096 };
typedef struct {
  void *data, *context;
  size_t bytes;
  fi_addr_t to;
} Work;
static Work sends[SENDS_MAX], receives[RECEIVES_MAX];
static int send_count, receive_count, peer_count, wire = -1, is_bound, is_enabled, open_objects;
static char own_name[NAME_BYTES], names[PEERS_MAX][NAME_BYTES], *region, *region_end;
static void* failed;
static unsigned seed;

static int has_fault(const char* name) {
  char word[16] = "";
  const char* path = getenv("STRICT_FAULT");
  FILE* file = path ? fopen(path, "re") : NULL;
  if (!file) return 0;
  const int words = fscanf(file, "%15s", word);
  fclose(file);
  return words == 1 && strcmp(word, name) == 0;
}

static struct sockaddr_un address_of(const char* name) {
  struct sockaddr_un address = {AF_UNIX};
  memcpy(address.sun_path + 1, name, NAME_BYTES);
  return address;
}

static int close_object(struct fid* object) {
  if (object->fclass == FI_CLASS_EP) {
    RULE(!is_bound);
    close(wire);
    wire = -1;
  }
  if (object->fclass == FI_CLASS_MR) is_bound = is_enabled = 0;
  if (object->fclass == FI_CLASS_FABRIC) RULE(open_objects == 1);
  return --open_objects, free(object), 0;
}

static int bind_object(struct fid* object, struct fid* to, uint64_t flags) {
  return is_bound |= object->fclass == FI_CLASS_MR && to->fclass == FI_CLASS_EP, 0;
}

static int control_object(struct fid* object, int command, void* argument) {
  if (object->fclass == FI_CLASS_MR) RULE(is_bound), is_enabled = 1;
  return command == FI_ENABLE ? 0 : -FI_ENOSYS;
}

static void* make(size_t class) {
  static struct fi_ops calls = {sizeof calls, close_object, bind_object, control_object};
  struct fid* object = calloc(1, 256);
  return ++open_objects, object->fclass = class, object->ops = &calls, object;
}

static Work checked(const void* data, size_t bytes, void* descriptor, fi_addr_t to, void* context) {
  RULE(is_enabled && descriptor == region && (char*)data >= region &&
       (char*)data + bytes <= region_end);
  memset(context, 0xa5, sizeof(struct fi_context2));
  return (Work){(void*)data, context, bytes, to};
}

static ssize_t post_send(struct fid_ep* ep, const void* data, size_t bytes, void* descriptor,
                         fi_addr_t to, void* context) {
  RULE(bytes <= MESSAGE_MAX && to < (fi_addr_t)peer_count);
  if (has_fault("reject")) return -FI_EIO;
  if (has_fault("refuse") || send_count == SENDS_MAX || rand_r(&seed) % 8 == 0) return -FI_EAGAIN;
  return sends[send_count++] = checked(data, bytes, descriptor, to, context), 0;
}

static ssize_t post_receive(struct fid_ep* ep, void* data, size_t bytes, void* descriptor,
                            fi_addr_t from, void* context) {
  if (receive_count == RECEIVES_MAX) return -FI_EAGAIN;
  return receives[receive_count++] = checked(data, bytes, descriptor, from, context), 0;
}

static FILE* open_record(const char* rank, const char* mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s.%s", getenv("STRICT_FAULT"), rank);
  FILE* file = fopen(path, mode);
  RULE(file);
  return file;
}

static int get_name(fid_t ep, void* name, size_t* bytes) {
  RULE(*bytes >= NAME_BYTES);
  memcpy(name, own_name, *bytes = NAME_BYTES);
  if (!has_fault("reuse")) return 0;
  strncpy(name, getenv("FERRY_RANK") ?: "agent", NAME_BYTES);
  FILE* record = open_record(name, "we");
  RULE(fwrite(own_name, NAME_BYTES, 1, record) == 1);
  return fclose(record);
}

static ssize_t read_queue(struct fid_cq* queue, void* room, size_t count) {
  struct fi_cq_msg_entry* entries = room;
  size_t filled = 0;
  if (has_fault("break")) return -FI_EIO;
  if (failed) return -FI_EAVAIL;
  for (int tries = rand_r(&seed) % 6; tries > 0 && send_count > 0 && filled < count && !failed;
       --tries) {
    Work* work = &sends[rand_r(&seed) % send_count];
    struct sockaddr_un to = address_of(names[work->to]);
    if (has_fault("fail"))
      failed = work->context;
    else if (has_fault("drop") || sendto(wire, work->data, work->bytes, MSG_DONTWAIT,
                                         (struct sockaddr*)&to, sizeof to) >= 0)
      entries[filled++] = (struct fi_cq_msg_entry){work->context, FI_SEND};
    else if (errno == EAGAIN)
      continue;
    else
      failed = work->context;
    *work = sends[--send_count];
  }
  while (receive_count > 0 && filled < count) {
    Work* work = &receives[rand_r(&seed) % receive_count];
    ssize_t bytes = recv(wire, work->data, work->bytes, MSG_DONTWAIT);
    if (bytes < 0) break;
    entries[filled++] = (struct fi_cq_msg_entry){work->context, FI_RECV, bytes};
    *work = receives[--receive_count];
  }
  return filled ? (ssize_t)filled : -FI_EAGAIN;
}

static ssize_t read_error(struct fid_cq* queue, struct fi_cq_err_entry* entry, uint64_t flags) {
  return entry->op_context = failed, entry->err = FI_EHOSTUNREACH, failed = NULL, 1;
}

static int insert(struct fid_av* av, const void* name, size_t count, fi_addr_t* number,
                  uint64_t flags, void* context) {
  RULE(count == 1 && peer_count < PEERS_MAX);
  memcpy(names[*number = peer_count++], name, NAME_BYTES);
  if (!has_fault("reuse")) return 1;
  FILE* record = open_record(name, "re");
  RULE(fread(names[*number], NAME_BYTES, 1, record) == 1);
  return fclose(record), 1;
}

static int open_av(struct fid_domain* domain, struct fi_av_attr* wish, struct fid_av** av,
                   void* context) {
  static struct fi_ops_av calls = {sizeof calls, insert};
  return *av = make(FI_CLASS_AV), (*av)->ops = &calls, 0;
}

static int open_queue(struct fid_domain* domain, struct fi_cq_attr* wish, struct fid_cq** queue,
                      void* context) {
  static struct fi_ops_cq calls = {sizeof calls, .read = read_queue, .readerr = read_error};
  if (wish->wait_obj != FI_WAIT_NONE || wish->format != FI_CQ_FORMAT_MSG) return -FI_ENOSYS;
  return *queue = make(FI_CLASS_CQ), (*queue)->ops = &calls, 0;
}

static int open_endpoint(struct fid_domain* domain, struct fi_info* info, struct fid_ep** ep,
                         void* context) {
  static struct fi_ops_msg messages = {sizeof messages, .recv = post_receive, .send = post_send};
  static struct fi_ops_cm naming = {sizeof naming, .getname = get_name};
  RULE(own_name[0] == 0 && seed == 0);  // a provider knows one node, so it must be loaded anew
  RULE(getrandom(own_name, NAME_BYTES, 0) == NAME_BYTES);
  struct sockaddr_un at = address_of(own_name);
  memcpy(&seed, own_name, sizeof seed);
  wire = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  RULE(bind(wire, (void*)&at, sizeof at) == 0);
  return *ep = make(FI_CLASS_EP), (*ep)->msg = &messages, (*ep)->cm = &naming, 0;
}

static int register_memory(struct fid* domain, const void* data, size_t bytes, uint64_t access,
                           uint64_t offset, uint64_t key, uint64_t flags, struct fid_mr** made,
                           void* context) {
  region = (char*)data, region_end = region + bytes;
  return *made = make(FI_CLASS_MR), (*made)->mem_desc = region, 0;
}

static int open_domain(struct fid_fabric* fabric, struct fi_info* info, struct fid_domain** domain,
                       void* context) {
  static struct fi_ops_domain calls = {sizeof calls, open_av, open_queue, open_endpoint};
  static struct fi_ops_mr memory = {sizeof memory, register_memory};
  return *domain = make(FI_CLASS_DOMAIN), (*domain)->ops = &calls, (*domain)->mr = &memory, 0;
}

static void on_signal(int number) {}

static int open_fabric(struct fi_fabric_attr* wish, struct fid_fabric** fabric, void* context) {
  signal(SIGUSR2, on_signal);
  sigaction(SIGTERM, &(struct sigaction){.sa_handler = on_signal}, NULL);
  static struct fi_ops_fabric calls = {sizeof calls, open_domain};
  return *fabric = make(FI_CLASS_FABRIC), (*fabric)->ops = &calls, 0;
}

static int get_info(uint32_t version, const char* node, const char* service, uint64_t flags,
                    const struct fi_info* hints, struct fi_info** result) {
  const int modes = FI_MR_LOCAL | FI_MR_ENDPOINT | FI_MR_ALLOCATED | FI_MR_PROV_KEY;
  if (!hints || hints->ep_attr->type != FI_EP_RDM ||
      (hints->caps & ~(FI_SEND | FI_RECV)) != (FI_MSG | FI_REMOTE_COMM) ||
      hints->tx_attr->msg_order || !(hints->mode & FI_CONTEXT2) ||
      (hints->domain_attr->mr_mode & modes) != modes)
    return -FI_ENODATA;
  struct fi_info* info = *result = calloc(1, 512);  // room for the fields of later versions
  info->tx_attr = calloc(1, 512), info->rx_attr = calloc(1, 512), info->ep_attr = calloc(1, 512);
  info->domain_attr = calloc(1, 512), info->fabric_attr = calloc(1, 512);
  info->caps = FI_MSG | FI_REMOTE_COMM, info->mode = FI_CONTEXT2, info->ep_attr->type = FI_EP_RDM,
  info->ep_attr->max_msg_size = MESSAGE_MAX;
  info->domain_attr->mr_mode = modes, info->domain_attr->name = strdup("strict"),
  info->fabric_attr->name = strdup("strict");
  return 0;
}

struct fi_provider* fi_prov_ini(void) {
  static struct fi_provider provider = {FI_VERSION(1, 0), FI_VERSION(1, 17), .name = "strict",
                                        .getinfo = get_info, .fabric = open_fabric};
  return &provider;
}
