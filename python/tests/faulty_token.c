/* A PKCS#11 module that forwards to MODULE, with the faults that its variables select. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

typedef unsigned long word;
/* Indexes into CK_FUNCTION_LIST, and return codes. */
enum { FINALIZE = 1, GET_TOKEN_INFO = 6 };
enum { OPEN_SESSION = 12, CLOSE_SESSION = 13, CLOSE_ALL = 14, LOGIN = 18, SIGN = 43 };
enum { DEVICE_ERROR = 0x30, SESSION_COUNT = 0xb1 };
struct function_list {
  void *version;
  word (*functions[68])();
};

int is_disconnected, is_unreadable, login_code, failed_login_count, session_limit;
static atomic_int session_count, call_count, signature_count;
static word last_slot;
static struct function_list *target, wrapper;

static word finalize_module(void *reserved) {
  is_disconnected = 0;
  return target->functions[FINALIZE](reserved);
}

static word get_token_info(word slot, void *information) {
  return is_unreadable ? DEVICE_ERROR : target->functions[GET_TOKEN_INFO](slot, information);
}

static word open_session(word slot, word flags, void *context, void *callback, word *session) {
  if (is_disconnected) return DEVICE_ERROR;
  if (++session_count > session_limit && session_limit) {
    session_count--;
    return SESSION_COUNT;
  }
  last_slot = slot;
  return target->functions[OPEN_SESSION](slot, flags, context, callback, session);
}

/* A real module frees its state at the exit, so a call that is in progress then can crash. */
__attribute__((destructor)) static void check_exit(void) {
  if (call_count) abort();
}

/* With SLOW_CALL_MS, delays the calls of all threads but the main one. */
static void delay_call(void) {
  const char *delay_ms = getenv("SLOW_CALL_MS");
  if (!delay_ms || gettid() == getpid()) return;
  call_count++;
  close(creat(getenv("SLOW_CALL_MARKER"), 0600));
  usleep(1000 * atoi(delay_ms));
  call_count--;
}

static word close_session(word session) {
  delay_call();
  session_count--;
  return target->functions[CLOSE_SESSION](session);
}

static word log_in(word session, word user, void *pin, word length) {
  if (!login_code) return target->functions[LOGIN](session, user, pin, length);
  failed_login_count++;
  return login_code;
}

static word sign_data(word session, void *data, word length, void *output, word *output_length) {
  const char *signature_limit = getenv("SIGNATURE_LIMIT");
  if (signature_limit && ++signature_count > atoi(signature_limit)) return DEVICE_ERROR;
  if (session_limit || signature_limit) usleep(10000);
  delay_call();
  return target->functions[SIGN](session, data, length, output, output_length);
}

void close_all_sessions(void) { target->functions[CLOSE_ALL](last_slot); }

word C_GetFunctionList(struct function_list **result) {
  word (*get_list)() = dlsym(dlopen(MODULE, RTLD_NOW | RTLD_DEEPBIND), "C_GetFunctionList");
  get_list(&target);
  wrapper = *target;
  wrapper.functions[FINALIZE] = finalize_module;
  wrapper.functions[GET_TOKEN_INFO] = get_token_info;
  wrapper.functions[OPEN_SESSION] = open_session;
  wrapper.functions[CLOSE_SESSION] = close_session;
  wrapper.functions[LOGIN] = log_in;
  wrapper.functions[SIGN] = sign_data;
  *result = &wrapper;
  return 0;
}
