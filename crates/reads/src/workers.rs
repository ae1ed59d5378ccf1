//! Lets several threads make and deliver the batches of one lane.

use parking_lot::Mutex;

use crate::batch::Batch;
use crate::error::InputError;

/// Has each thread make and deliver batches until there are no more or one fails. The last batch is held back until
/// all others have been delivered, because its arrival tells the receiver that the lane is complete and sound.
pub(crate) fn share<S: Default, E: From<InputError> + Send>(
    threads: usize,
    make: impl Fn(&mut S) -> Result<Option<(u64, Batch)>, InputError> + Sync,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    let last = deliver_all_but_last(threads, make, &deliver)?;
    let (ordinal, batch) = last.expect("a lane that does not fail has a last batch");
    deliver(ordinal, batch)?;
    Ok(ordinal + 1)
}

/// Does the work of [`share`], but returns the lane's last batch, if that is among those made.
pub(crate) fn deliver_all_but_last<S: Default, E: From<InputError> + Send>(
    threads: usize,
    make: impl Fn(&mut S) -> Result<Option<(u64, Batch)>, InputError> + Sync,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<Option<(u64, Batch)>, E> {
    let (failure, last) = (Mutex::new(None), Mutex::new(None));
    let work = || {
        let mut buffers = S::default();
        while let Some(made) = make(&mut buffers).transpose().filter(|_| failure.lock().is_none()) {
            let outcome = match made {
                Ok((ordinal, batch)) if batch.is_last() => {
                    *last.lock() = Some((ordinal, batch));
                    break;
                }
                Ok((ordinal, batch)) => deliver(ordinal, batch),
                Err(error) => Err(error.into()),
            };
            if let Err(error) = outcome {
                failure.lock().get_or_insert(error);
                break;
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..threads {
            scope.spawn(work);
        }
        work();
    });
    failure.into_inner().map_or(Ok(last.into_inner()), Err)
}
