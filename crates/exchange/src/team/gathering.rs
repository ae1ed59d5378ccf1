//! A step that brings a value from every node to one, along the tree of reductions, and a result back to each.
//!
//! In between, that node may *consult* some others, in any number of rounds. A round passes only the branches of the tree that lead to
//! those. So work that goes on for many rounds on a few nodes does not wait for the slowest of all nodes in each.

use serde::{Serialize, de::DeserializeOwned};

use super::{Team, decode};
use crate::{Grid, Result};

/// Puts a question to each of some ranks, and gives their answers in no particular order.
pub type Consult<'a, T, R> = dyn FnMut(Vec<(usize, R)>) -> Result<Vec<T>> + 'a;

/// One node's place in the tree of one step.
struct Branch<'a> {
    team: &'a Team,
    step: u32,
    grid: Grid,
}

impl Team {
    /// Brings the values of all nodes to one, where `finish` makes a result for each rank of them. Gives this node's.
    #[track_caller]
    pub fn gather_and_scatter<T: Serialize + DeserializeOwned, R: Serialize + DeserializeOwned>(
        &self,
        value: T,
        finish: impl FnOnce(Vec<T>) -> Result<Vec<R>>,
    ) -> Result<R> {
        self.gather_and_consult(value, |_| unreachable!("nobody is consulted"), |values, _| finish(values))
    }

    /// The same, but `finish` may first consult any nodes, which `answer` with further values.
    #[track_caller]
    pub fn gather_and_consult<T: Serialize + DeserializeOwned, R: Serialize + DeserializeOwned>(
        &self,
        value: T,
        mut answer: impl FnMut(R) -> Result<T>,
        finish: impl FnOnce(Vec<T>, &mut Consult<T, R>) -> Result<Vec<R>>,
    ) -> Result<R> {
        let step = self.begin_step()?;
        let branch = Branch { team: self, step, grid: self.grid_in_step(step) };
        let mut values = branch.collect(vec![value], branch.grid.children(self.rank()))?;
        let mut consult = |mut questions: Vec<(usize, R)>| {
            let asked = branch.pass_on(&mut questions, false);
            branch.collect(questions.into_iter().map(|it| answer(it.1)).collect::<Result<_>>()?, asked.into_iter())
        };
        let mut results = match branch.grid.parent(self.rank()) {
            None => {
                let mut consult = |questions: Vec<_>| {
                    tracing::debug!("step {step} consults {} nodes", questions.len());
                    consult(questions)
                };
                finish(values, &mut consult)?.into_iter().enumerate().collect()
            }
            Some(parent) => loop {
                branch.send(parent, &values);
                match decode(parent, &self.receive_value(parent)?)? {
                    (true, results) => break results,
                    (false, questions) => values = consult(questions)?,
                }
            },
        };
        branch.pass_on(&mut results, true);
        self.end_step("gather");
        Ok(results.pop().expect("there is a result for each rank").1)
    }
}

impl Branch<'_> {
    fn send(&self, peer: usize, value: &impl Serialize) {
        self.team.send_value(peer, self.step, &postcard::to_stdvec(value).expect("values can be encoded"));
    }

    /// Adds the values that some children send.
    fn collect<T: DeserializeOwned>(
        &self,
        mut values: Vec<T>,
        children: impl Iterator<Item = usize>,
    ) -> Result<Vec<T>> {
        for child in children {
            values.extend(decode::<Vec<T>>(child, &self.team.receive_value(child)?)?);
        }
        Ok(values)
    }

    /// Takes out the items for the ranks below this one, and sends them on. Gives the children that have been sent any.
    fn pass_on<R: Serialize>(&self, items: &mut Vec<(usize, R)>, are_results: bool) -> Vec<usize> {
        let send = |&child: &usize| {
            let is_below = |it: &mut (usize, R)| it.0 == child || self.grid.parent(it.0) == Some(child);
            let below = Vec::from_iter(items.extract_if(.., is_below));
            (!below.is_empty()).then(|| self.send(child, &(are_results, below))).is_some()
        };
        self.grid.children(self.team.rank()).filter(send).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_that_are_named_are_consulted_and_all_rounds_are_one_step() {
        for nodes in [1, 5, 110] {
            let divides = |divisor: usize, rank: usize| rank.is_multiple_of(divisor);
            Team::run_in_memory(nodes, 1, |team| {
                let mut asked = Vec::new();
                let answer = |divisor: usize| {
                    asked.push(divisor);
                    Ok(team.rank() / divisor)
                };
                let finish = |ranks: Vec<usize>, consult: &mut Consult<usize, usize>| {
                    assert!(consult(Vec::new())?.is_empty());
                    for divisor in 1..40 {
                        let named = ranks.iter().filter(|&&rank| divides(divisor, rank));
                        let mut answers = consult(named.map(|&rank| (rank, divisor)).collect())?;
                        answers.sort_unstable();
                        assert!(answers.into_iter().eq(0..nodes.div_ceil(divisor)));
                    }
                    Ok((100..100 + nodes).collect())
                };
                assert_eq!(team.gather_and_consult(team.rank(), answer, finish), Ok(100 + team.rank()));
                assert!(asked.into_iter().eq((1..40).filter(|&divisor| divides(divisor, team.rank()))));
                assert_eq!(team.steps.begun(), 1);
            });
        }
    }
}
