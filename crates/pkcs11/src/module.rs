//! A loaded module. Its initialisation, handle numbers and session limit concern all keys of a process.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::object::ObjectHandle;
use cryptoki::session::Session;
use cryptoki::slot::Slot;
use parking_lot::{Condvar, Mutex, RwLock};

use crate::TokenError;

/// How long a caller waits for a session while no caller of this process releases one.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);
/// Other processes release sessions without notice.
const SESSION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Further idle sessions of one key are closed, so that other processes can open theirs.
const MAX_IDLE_SESSIONS: usize = 4;

/// How long the exit of the process waits for the calls of one module.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// By process id and path. The child of a fork must not use its parent's sessions.
static MODULES: Mutex<BTreeMap<(u32, PathBuf), &'static Module>> = Mutex::new(BTreeMap::new());

/// A session with the handle of a private key.
pub(crate) struct KeySession {
    /// Identifies the opened key.
    pub key_id: u64,
    pub session: Session,
    pub private_key: ObjectHandle,
}

#[derive(Clone, Copy, PartialEq)]
enum Initializer {
    Nobody,
    /// With the time of that initialisation.
    ThisCrate(Instant),
    OtherCode,
}

pub(crate) struct Module {
    pub library: Pkcs11,
    process_id: u32,
    /// Each caller holds a read lock, because `C_Finalize` allows no concurrent call.
    initializer: RwLock<Initializer>,
    /// Whether this crate has initialised the library, here or before a fork, and not finalised it since.
    has_own_initialization: AtomicBool,
    exit_handler: Once,
    is_stopped: AtomicBool,
    idle_sessions: Mutex<Vec<KeySession>>,
    session_released: Condvar,
}

/// Waits for the calls in progress, and blocks later ones for good. Other threads run on during the
/// exit, while the libraries free their state.
extern "C" fn stop_calls() {
    // In the child of a fork, a thread of the parent may hold the lock.
    let Some(modules) = MODULES.try_lock_for(EXIT_TIMEOUT) else { return };
    for module in modules.values().filter(|module| module.process_id == std::process::id()) {
        if !module.is_stopped.swap(true, Relaxed) {
            std::mem::forget(module.initializer.try_write_for(EXIT_TIMEOUT));
        }
    }
}

impl Module {
    /// Returns the module at `path`, which is never unloaded.
    pub fn load_library(path: &Path) -> Result<&'static Self, TokenError> {
        let key = (std::process::id(), path.canonicalize().unwrap_or_else(|_| path.into()));
        if let Some(module) = MODULES.lock().get(&key) {
            return Ok(module);
        }
        let is_inherited = (MODULES.lock().iter()).any(|((_, path), module)| {
            *path == key.1 && module.has_own_initialization.load(Relaxed)
        });
        let module = Self {
            library: Pkcs11::new(path)
                .map_err(|cause| TokenError::Module { path: path.into(), cause })?,
            process_id: key.0,
            initializer: Initializer::Nobody.into(),
            has_own_initialization: is_inherited.into(),
            exit_handler: Once::new(),
            is_stopped: false.into(),
            idle_sessions: Mutex::default(),
            session_released: Condvar::new(),
        };
        Ok(MODULES.lock().entry(key).or_insert_with(|| Box::leak(module.into())))
    }

    /// Call it after a signature: exit handlers run in reverse order, and a library may register its
    /// own only when it is used.
    #[allow(unsafe_code)]
    pub fn register_exit_handler(&self) {
        // SAFETY: `stop_calls` uses only static data, and does not exit.
        self.exit_handler.call_once(|| _ = unsafe { libc::atexit(stop_calls) });
    }

    /// Runs `call`. If that finds no token, it initialises the module again and repeats it, because
    /// many modules list their tokens and connect to them only in `C_Initialize`.
    pub fn run_call<T>(&self, call: impl Fn() -> Result<T, TokenError>) -> Result<T, TokenError> {
        let initializer = self.initializer.read();
        match *initializer {
            Initializer::Nobody => {}
            Initializer::OtherCode => return call(),
            Initializer::ThisCrate(_) => match call() {
                Err(error) if error.is_token_unavailable() => {}
                result => return result,
            },
        }
        let failed_initializer = *initializer;
        drop(initializer);
        self.initialize_library(failed_initializer)?;
        let _initializer = self.initializer.read();
        call()
    }

    /// Does nothing if another caller has already replaced `failed_initializer`.
    fn initialize_library(&self, failed_initializer: Initializer) -> Result<(), Error> {
        let mut initializer = self.initializer.write();
        if *initializer != failed_initializer {
            return Ok(());
        }
        if std::mem::replace(&mut *initializer, Initializer::Nobody) != Initializer::Nobody {
            self.idle_sessions.lock().clear();
            self.has_own_initialization.store(self.library.clone().finalize().is_err(), Relaxed);
        }
        let arguments = CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK);
        *initializer = match self.library.initialize(arguments) {
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {
                match failed_initializer {
                    Initializer::Nobody if self.has_own_initialization.load(Relaxed) => {
                        Initializer::ThisCrate(Instant::now())
                    }
                    Initializer::Nobody => Initializer::OtherCode,
                    _ => failed_initializer,
                }
            }
            result => result.map(|()| Initializer::ThisCrate(Instant::now()))?,
        };
        self.has_own_initialization.store(*initializer != Initializer::OtherCode, Relaxed);
        Ok(())
    }

    /// Opens a session. At the token's limit it closes an idle one, or waits until one is released.
    pub fn open_session(&self, slot: Slot) -> Result<Session, Error> {
        let mut released_at = Instant::now();
        let session = loop {
            match self.library.open_ro_session(slot) {
                Err(Error::Pkcs11(RvError::SessionCount, _))
                    if released_at.elapsed() < SESSION_TIMEOUT => {}
                result => break result?,
            }
            let mut idle_sessions = self.idle_sessions.lock();
            if idle_sessions.pop().is_some()
                || !(self.session_released.wait_for(&mut idle_sessions, SESSION_POLL_INTERVAL))
                    .timed_out()
            {
                released_at = Instant::now();
            }
        };
        // An idle session with the same handle was lost, and closing it would close the new one.
        let has_same_handle = |idle: &mut KeySession| idle.session.handle() == session.handle();
        self.idle_sessions.lock().extract_if(.., has_same_handle).for_each(std::mem::forget);
        Ok(session)
    }

    pub fn take_idle_session(&self, key_id: u64) -> Option<KeySession> {
        self.idle_sessions.lock().extract_if(.., |idle| idle.key_id == key_id).next()
    }

    pub fn close_idle_sessions(&self, key_id: u64) {
        if self.process_id == std::process::id() {
            let _initializer = self.initializer.read();
            self.idle_sessions.lock().retain(|idle| idle.key_id != key_id);
        }
    }

    pub fn release_session(&self, session: KeySession) {
        let mut idle_sessions = self.idle_sessions.lock();
        let idle_count = idle_sessions.iter().filter(|idle| idle.key_id == session.key_id).count();
        idle_sessions.extend((idle_count < MAX_IDLE_SESSIONS).then_some(session));
        self.session_released.notify_all();
    }
}
